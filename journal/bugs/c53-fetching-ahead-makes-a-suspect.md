# C53: fetching ahead across epochs could make an honest validator a suspect

State: fixed

**How it showed.** Two seeds of `sim --epochs --growth`, on builds with other changes, broke the promise that no honest validator suspects another.

**Cause.** [One that fetches ahead](../fetching-blocks.md) asks for a later epoch's batches, and so may name lanes that its own epoch lacks. If its source had meanwhile lost its disk, it knew fewer seats, and took the request for malformed.

**Fix.** A validator that may be behind, because its epoch has ended or its start has not been answered, ignores such a request.

**Tests.** `a_request_for_an_unknown_lane_is_no_offence_while_we_may_be_in_an_old_epoch`.

**Cost.** A liar can send such a validator that request without becoming a suspect. Its budget still pays for it.
