# CL3: Python signs envelopes that never get a verdict

State: fixed

**Found by** the tester of the clients.

**How it showed.** 1,100 waivers and a payment reached a batcher together. Their envelope got `Unknown` without a refusal, thousands of times a second, also after its expiry.

**Cause.** Python checked an envelope's bytes, but not its work or its new keys. Rust then refused to parse it, and Python took that for a passing failure.

**Fix.** `Client.sign` asks [the Rust client's check](u4-half-a-linked-group.md) first. A batcher has Rust weigh each entry, and begins another envelope before any limit. Such an envelope from elsewhere gets the refusal `malformed`.
Rust and Java did refuse it, but only after a device had signed. They now refuse before.

**Tests.** In `sdk/python/tests/test_signable.py`, `test_what_no_validator_would_parse_is_not_signed`, `test_a_batcher_begins_another_envelope_before_any_limit` and
`test_such_an_envelope_from_elsewhere_is_refused_as_malformed`, which all fail on 0.4.0. In Rust, `no_device_is_asked_to_sign_what_no_validator_would_parse`.

**Cost.** `Batcher.add` calls into Rust. In alternating runs on shared cores it took 14 to 30 µs, where it had taken 7 to 13.
