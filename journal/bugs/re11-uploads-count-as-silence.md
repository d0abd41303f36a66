# RE11: On a slow uplink a client takes its own upload for silence, and large envelopes expire

State: open

**Who found it.** The tester of the clients' record. No fix has been tried; what follows is that report.

- **Class:** no progress. Plain use, no fault. SR2 is the validators' limit on downloads, and K17b is a line that is too small for the load. This line has six times the room needed.
- **Promise:** N67, old 62 and P4 (with a sound quorum new transactions commit). integrating.md#bulk-files: files "can be sent side by side". #when-a-validator-fails: "retries cannot saturate an uplink".
- **Trigger:** an envelope needs over 3 s on its connection. The script submits eight files of 3,500 rows (155 KB each) side by side over 1 Mbit/s, to four healthy, idle validators.
- **Seen:** 7 of 8 and 6 of 8 exit with 5 after a minute, having uploaded 7.6 MB for 1.2 MB of envelopes, with 517 dials. One file alone at 300 kbit/s took 25 s for 4 s of bytes.
- **Controls:** one after another, all settle. With `--curl`, eight such envelopes side by side by plain HTTP on the same line are all certified in 11 s.
- **Cause (by reading):** `client/src/link/http2.rs`, `Pulse::ping`. The ping waits in the socket behind the envelope, and only *received* bytes reset `silent_ticks`. After `SILENCE` (3 s) the connection is dropped in mid-upload. Before that, after some 300 ms, `policy/watch.rs` calls the lead silent for the same reason, so further leads get copies, which share the line.
- **Fix:** count bytes that the peer has acknowledged as a sign of life, in both places, and send no copy while the first is still leaving.

**Test.** [`re11_uploads_count_as_silence.py`](../../tests/known-bugs/re11_uploads_count_as_silence.py), which is expected to fail.
