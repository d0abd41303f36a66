# RE23: a client's line stood still while its front kept expiring

State: fixed

**Who found it.** The reproduction of RE3, when it was run again after [its fix](sr3-new-payments-wait-behind-expired-ones.md).

**How it showed.** A Python client sent 600 payments a second, with a life of 10 s, through an outage of 60 s. The chain was back within half a second, but that member's first block came after 6.4 to 7.4 s.

**A wrong guess.** Meanwhile the client collected about 4,000 proofs of expiry a second, and those were thought to crowd the submissions out. A trace of its roster showed otherwise:
all four windows were open for one envelope, 6,000 waited in line, and for over 7 s not one request was made for them.

**Cause.** Only the first in line may take a window of one, and a window grows only once it has been taken. Envelopes look for room every 20 ms at most. At 600 a second each was the first for under 2 ms before it expired,
so the line moved only when a look happened to fall into that time. Calls that time out, or are cancelled, leave the line in the same way.

**Fix.** If a window has been open for 100 ms, unused, and for as long nobody has looked as the first, any envelope in line may take it. It then doubles as ever, and soon reaches the front.

| Option | Why not |
|---|---|
| Wake the next whenever the first leaves (on paper) | The policy has no way to wake one delivery, so both the client and the simulator would need one |
| An envelope that expires before its next look leaves the line (on paper) | It does nothing for calls that end |
| Anybody takes a window that has been unused for 100 ms (on paper) | In an overload the back of the line would open the windows of all the far validators |
| **The same, but only while the first does not look** | Chosen. The first block came after 0.7, 1.0 and 1.3 s, with the client and four validators on four Xeon cores |

**Test.** `a_line_whose_front_keeps_leaving_moves_soon_after_the_window_has_opened` runs the policy on a simulated clock, and fails without the fix.

**Cost.** One envelope can pass older ones each time that a window opens. Of those that waited, about 1,500 still expire although they had over a second left, where 5,000 did:
the window takes a second to grow, and one with under 2 s left lets younger ones go first.
