# FI2: `--again` cancelled an instruction by a request that was older

State: fixed

**How it showed.** The tester of the connectors found it. An instruction and the request to cancel it were both rejected. The instruction was mended and accepted. `--again`, meant for another file, cancelled it.

**Cause.** A retry of a request was treated as a new one.

**Fix.** By [the folder's rule](../folder-rule.md) a request keeps its age, and never applies to a newer instruction.

**Tests.** In `tests/test_folder.py`, `test_again_does_not_cancel_an_instruction_by_a_request_that_came_before_it`. It fails on 0.4.0.

**Cost.** To cancel the mended instruction takes a request in a file of another name.
