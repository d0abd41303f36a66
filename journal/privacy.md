# Privacy

**We build no cryptographic privacy, and claim none.** While 100 competitors each execute every transaction, nothing of
this size hides one broker's business from another. Hidden amounts would cost the rate, the settler and the audit of supply,
and still show who trades what with whom.

We did two small things, with no new protocol version or dependency:

1. **We documented omnibus accounts.** They hide customers from competitors, and work today.
2. **We stopped issuers and venues from reading the whole ledger.** The architecture does not require that leak.

A broker that must hide its own flow will still refuse Tallyrun, and the README's warning must stay.

## What leaked in 0.4.1

Measured at dc3af2a9, on four validators with `readers = "parties"`:

- A newly admitted and then suspended issuer read whole blocks, a member's pending instruction with its customer's reference, and every party's use of its quotas.
- Member 1's proof of account 101 contained the cash and holdings of accounts of members 0, 2 and 3. The docs suggest showing such files to third parties.
- Netting hides nothing, since each `book` is in a block with its accounts, size and price.
- Outcomes leak too. A member at its quota of holdings linked a one-share transfer to a transaction that must fail. `holdings_quota` or `linked_failure` then told it whether another's account held that security. Nothing moved.

## What the peers do

All of this is from their documents. We found no survey of users, so we infer their wishes from rules and pilots.

- **Canton** [1]. Only stakeholders get and validate a transaction. The orderer sees ciphertext.
- **Corda** [2]. Likewise, but a new holder sees an asset's history. Its remedy shows a trusted notary the contents.
- **Fabric** [3]. Private data goes to some peers, and its hash to all. The others cannot check it.
- **Solana, Aptos, Zether** [4]. Amounts are encrypted, accounts are visible, and credits wait in a second balance. Solana's proofs were twice found forgeable in 2025, and were switched off [5].
- **Polymesh DART** [6]. It hides asset and parties too, but needs its own ledger, where settling takes several steps.
- **zkLedger** puts a column for each bank in every transaction, and **Platypus** has one operator [7].
- **Khokha** ran 20 hidden payments a second, and **Stella** found that auditing favours a trusted centre [8].
- **Drex** [9] tried Anonymous Zether, Starlight and Rayls. Authorities could not monitor or block, a lost key could lose assets, and contracts would not compose. The platform closed in November 2025.

Brokers' yardstick is a depository, whose operator sees everything and whose participants see their own part. DTC gives its reports of positions
to issuers, trustees and their agents [10]. European participants must offer customers omnibus accounts [11]. Hong Kong publishes each participant's
holdings [12], so a market can live with that much. But traders anticipate orders from a broker's *identity* [13], which hidden amounts leave in view.

## The options

This comparison is reasoned.

| | Hides | From | Still shows |
|---|---|---|---|
| 0. Nothing | Nothing | | Everything. One recognised trade identifies a customer's account |
| 1. Scoped reads, sealed references | Others' business; references | Parties without a validator; all but the counterparty | Everything else, to 100 competitors. One careless validator undoes the scoping |
| 2. Omnibus | Customers, their positions, and trades within a firm | Everybody | Each firm's positions, and its trades' asset, counterparty, time, size and price |
| 3. Hidden amounts | Sizes, prices, balances | All but the two sides and a regulator | Accounts, asset, direction and time. Matching those to published trades gives size and price, and sums give balances. Deposits are public |
| 4a. Omnibus, summed before the ledger | Single trades too | All but the clearing house | Each firm's daily purchases and sales of each security |
| 4b. Neutral validators, scoped reads | Others' business | Every competitor | Everything, to the operators, as at a depository |

What each breaks:

- **Option 1.** A member's export needs whole blocks to be complete, and ISO 20022 and dividends need the export. The settler follows the chain. Fails' reasons read the counterparty's account, and the client proves heights by reading account 0. Sealing needs a second key, which the HSM signer cannot use.
- **Option 2.** Nothing on the ledger. The member divides dividends, and the ledger no longer proves a customer's balance.
- **Option 4a.** A trade has no result of its own, and members trust the house until it books.
- **Option 4b.** As 1, and the premise that brokerages validate.

Enclaves are no shortcut. The adversary owns the machine, equipment for under $1,000 has broken them (read [14]), and one broken validator reveals everything.

### What hidden amounts cost

A trade has two legs, each proven by its payer. Bytes and times are **measured** on one core of a shared 2.1 GHz Xeon, as the median of three runs.
The last two columns are **modelled** from them, with nothing left for any other work. The mix is the lab's 70% trades and 30% transfers.

| For one trade | Bytes | Proving | Verifying | Trades a second on 8 cores | 40,000 of the mix need |
|---|---|---|---|---|---|
| Twisted ElGamal with a regulator's key, 48-bit amounts | 2,880 | 49 ms | 5.4 ms, no batching offered | 1,500 | 183 cores, 783 Mbit/s |
| Pedersen and Bulletproofs+, batches of 256 | 1,346 | 30 ms | 0.67 ms | 12,000 | 23 cores, 366 Mbit/s |
| The same, 16 legs in a proof, batches of 64 | 176 | 27 ms | 0.32 ms | 25,000 | 11 cores, 48 Mbit/s |

A validator now takes 0.26 cores for that load. Only the first row is a whole scheme: in the others, nothing guarantees that
a payee or regulator can open an amount. Also measured: IFMA gains under a tenth in batches; one bad proof fails its batch, and checking the second row's
singly costs five times as much; the regulator needs 90 ms to decrypt 32 bits.

All three crates have had a release since September 2026 (read):

- `solana-zk-sdk` 8.1.0, Apache-2.0, audited by zkSecurity in 2025. It brings a second `curve25519-dalek`, which `deny.toml` forbids.
- `tari_bulletproofs_plus` 0.5.3, BSD-3-Clause, audited by Quarkslab at an earlier commit.
- `hpke` 0.15.3, MIT or Apache-2.0, with no paid audit.

A small opt-in share would fit the cores. **The decisive objection is what breaks** (reasoned):

- **Hot accounts.** A proof is about one exact balance, and the benchmark confirms that one cent voids it. Debits must be proven in order, but envelopes commit in any order, and one failure voids all after it. The market account's 8,400 trades a second also need 126 cores of proving (modelled).
- **Netting and the settler.** It chooses sets and parts from balances and prices. It could read neither, and could not prove for a payer. Debtors would have to be online and willing.
- **Mandates.** A venue cannot spend without the member's secret, and limits need further proofs.
- **Dividends, export and ISO 20022** need each holder's key, or the regulator's.
- **Keys.** PKCS#11 tokens make no such proofs, so the secret sits in memory. Losing it freezes assets, which the recovery key cannot mend. A leak of the regulator's key exposes all history.
- **Supply.** A flaw in a proof mints securities unseen. All validators would agree, and `tallyrun audit` would pass.

Joining audited proofs into delivery versus payment would also be our own, unaudited protocol.

### What the others cost

- **Omnibus accounts.** On two cores the executor ran the market trace at 1.1 million a second through 100 omnibus accounts, against 0.9 million through 25 million accounts. It matched the serial run (measured, executor alone).
- **A committed sub-ledger adds assurance, not privacy.** A salted tree of 250,000 customers takes 0.05 s, with paths of 896 bytes (measured). Proving its sum without an auditor takes 2.3 core-hours for five positions each, and 100 s to verify (modelled). An omission shows only if that customer checks. Defer it.
- **Sealing a reference** takes 86 µs, and turns 35 bytes into 83, which do not fit (measured). A random token hides as much.

## What we built

[The manual's page](../docs/start/privacy.md) says who sees what. The router has two tiers, and a new route belongs to the closed one. We expected the open tier to need five routes: results, inquiries, assets, checkpoints and the genesis. A restricted issuer that sends a bulk file needed four more.

| It needs | It used to read | Now |
|---|---|---|
| The proof of a recent height | Account 0, with three neighbours | The proven absence of account 2^32, which shows no record. Release 0.4.1 answers that too |
| Its own party's id | The list of parties, with their mandates and use of quotas | `/v1/directory`, with names, roles and keys |
| How far its series has got | `/v1/guards` | The same. A leaf shows three other records, which hold hashes, counts and outcomes, but no amount or reference |
| Its lost turns, to `recover` | Whole blocks | `/v1/turns`, which gives one turn with its result, and only to the party that signed it |

`tests/test_privacy.py` plants an amount and a reference in every kind of record. It then asks every path of the OpenAPI document, in both encodings, as an issuer, a venue and a recovery key. The same questions with a member's pass find the markers on eleven paths, which shows that they are the right ones.

We left out the lab's workload for omnibus accounts, and a field in the status that tells each validator's setting.

## If brokers must not see each other

Then choose 4b. Fewer, neutral operators validate, and brokers are their clients. Netting, the settler, HSMs and the rate all survive.
It needs numbered notices of every posting, salted account leaves, an export built on those notices, and outcomes that reveal less.
That is a protocol version of its own. It is worthless unless a network first gives up brokerages as validators.

## Sources

1. Digital Asset's documentation, "Privacy" and "Synchronizer".
2. R3's documentation, "The privacy hazard" and "Transaction Privacy Enhancements".
3. Fabric's documentation, "Private data".
4. Solana's integration guide; Aptos, "Confidential Asset"; IACR ePrint 2019/191.
5. zkSecurity, "Uncovering the Phantom Challenge Soundness Bug"; press reports of April's flaw.
6. Polymesh's documentation, "Confidential Assets".
7. Abstracts: Narula and others, NSDI 2018; Wüst and others, CCS 2022.
8. Summaries of the South African Reserve Bank's report, 2018, and Stella's fourth, 2020.
9. Brazilian press accounts of the central bank's report of February 2025 and of the closure. We did not see the report.
10. Federal Register, E5-5028.
11. CSDR, Article 38.
12. Webb-site's notes on CCASS.
13. Friederich and Payne, "Trading Anonymity and Order Anticipation", 2014.
14. Accounts of TEE.fail, 2025.
