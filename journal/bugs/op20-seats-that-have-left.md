# OP20: a validator that had left counted as down for ever

State: fixed

**Who found it.** The testers of the operator's tools and of the clients' record.

**How it showed.** After two validators had left by the runbook, `waive` failed although all four others were healthy. After eight, no client got any answer. A follower of a pruned notice waited for ever.
The guide said to drop their addresses. But `network.json` goes by seat, so `status` and `replace-credentials` then asked the wrong validators.

**Cause.** The file had no way to say that a seat is gone, and the client counts its shares of all addresses.

**Fix.** A line can have `"gone": true`, which all SDKs and the command line heed. The runbook has that step, and `status` names each seat that lacks it.
The command line's addresses are by seat, so it needs only a quorum of them for the present height, whatever observers or former validators are silent.
A client cannot drop them by itself: the epoch that shows them vacant is the very thing that those addresses must confirm.

**Tests.** `observers_and_validators_that_have_gone_do_not_count_among_those_that_are_down` and `test_validators_that_have_gone_need_not_confirm`.
