# Passes: a copy cannot pass for the payer's request

**The problem.** Nobody pays for a second copy of an envelope, so it uses up the credit of the lane that carries it. Each payer had a part
of that credit, and was charged for every envelope that bore its signature. But a validator sees all members' envelopes before they
commit. One liar could hand them to an honest validator, spend the parts of all payers, and [close its
lane](quotas.md#what-is-still-open-a-liars-copies-of-many-members-envelopes).

**The answer.** A request may carry a pass, in which a party has signed the URL of the validator that it is asking. The party's shares are
used only by such requests. Whatever comes without one is still served, from debts of its own that together stop at half of the credit.

## The options

All but the last were rejected by argument, and not built.

| Option | Why not |
|---|---|
| The envelope names its validator | To try another would take a second envelope with another id, and both could settle. |
| The payer signs each request | It takes four more signatures for each envelope, from a key that may be in an HSM or on another machine. Each costs the validator a check. |
| Drop a copy of what has been seen in another lane | A liar that is the lead or a standby has the envelope before anybody has seen it in a lane. |
| Charge the client's address | A liar has many, and a gateway for many members has one. |
| The pass names the validator's seat | A client knows URLs. If it asked for the seat, a liar would name its victim's. If it took the seat from the order of its list, a wrong list would hand liars their victims' passes, and nobody would notice. |
| Refuse whatever has no pass | `curl` and every client without a key would stop working, to no purpose while nobody attacks. |
| **The pass names the URL** | The client is sure of that, since it is what it dials. The price is one setting, `api.urls`, which `tallyrun validator` fills in. |

There already was a pass for reading, so the URL became one more field of that. Reads ignore it.

## Three things that we nearly got wrong

- **One account for all who have no pass** was the first plan. Then one busy member without a pass would have kept out every other, with
  no liar at all. So those debts are still kept by payer, and only their sum is bounded.
- **A result must earn for the account that was charged.** It used to earn for the payer. Each of a member's own envelopes would then have
  paid off three copies in its name, and the lane would have drained as before. So the ticket remembers who asked.
- **HTTP/2 libraries never compress `Authorization`.** A pass in it would have added some 200 bytes to each of an envelope's four
  uploads. It can therefore also go in a header of its own, which takes a byte or two from the second request on.

A hold's pass is checked only if it comes to a rescue, and a pass's signature only the first time.

## What it gives

`tallyrun-lab run scenarios/liars.toml --liars copier --validators 16 --seconds 25 --loss 0.1` ran at 6a410f6. No envelope was refused even once, and
the worst member's p99 was 1,152 ms, against 1,016 without liars. All disks together grew by 142, 114, 105 and 108 MB in periods of 5 s, against 68.
So they grow twice as fast while the first credit lasts, and then 1.6 times. Four earlier runs, on a machine that was too busy, had refusals
that members then got past, mostly because execution lagged. One of those, with 40 validators, was so starved that envelopes expired.

## What is left

- A member that gives its client no key has no protection. A liar can have it refused at up to f validators, and it then goes to others.
- A liar's own members can still waste their own shares. That leaves the others room, by the rule that parties share by. But it does fill
  disks, with up to all the credit that the lane has to spare, which is twice what was paid for in it.
- Among those without a pass, a few that waste leave room for the rest, but thirty do not.
- A liar that is a standby can put its copy in its own lane, and sometimes have it ordered first. The lead's lane then carried the unpaid
  one. A paid envelope earns three times its work, so a member loses credit only if it loses two races in three.
- Over plain HTTP anybody on the path can take a pass.
