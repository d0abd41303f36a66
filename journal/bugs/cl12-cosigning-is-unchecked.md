# CL12: Python's co-signers sign a group that settles by half

State: fixed

**Found by** the tester of the clients' fixes.

**How it showed.** Two members signed `content.id` and joined their signatures, as the manual said. A close-out paid 1,250.00 and left the net. A purchase paid 5,000.00 and brought no shares.

**Cause.** Only `Client.sign` made [the check](u4-half-a-linked-group.md), and a co-signer had no way to ask for it.

**Fix.** `Content.sign(key)` checks before the key is asked, and `Content.parse` reads what another machine has sent. That alone would have left programs that follow the earlier manual as they were, so `Envelope(content, signatures)` checks too. `Envelope.parse` does not, since blocks and saved envelopes can hold such groups. Java has no way to join signatures, and the command line's drafts were checked already.

**Tests.** `test_a_cosigner_signs_no_half_group` and `test_signatures_on_the_bare_id_of_a_half_group_are_not_joined` fail without the fix. `test_a_half_group_that_was_signed_elsewhere_can_be_read` has what must stay.

**Cost.** One more parse for each signature, and one for the join. A key that signs a bare digest cannot know what it signs, so only `Content.sign` guards against whoever joins the signatures by other means.
