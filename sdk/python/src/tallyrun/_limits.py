"""The largest block that the rules allow, and the limits on answers that follow from it.

See "Limits on answers" in docs/wire.md.
"""

MAX_TRANSACTIONS = 524_288
MAX_ENDINGS = 278_528
MAX_BLOCK_BYTES = 54_198_272

MAX_RESULT_BYTES = 768 << 10
MAX_PART_BYTES = 128 << 10
"""No notice is longer, and no proof."""

MAX_FATE_BYTES = MAX_RESULT_BYTES + 2 * MAX_PART_BYTES
"""A result, its path and its proof."""

PAGE_SIZE = 4 << 20
MAX_PAGE_BYTES = PAGE_SIZE + MAX_BLOCK_BYTES + MAX_PART_BYTES
MAX_NOTICES_BYTES = (1 << 20) + 2 * MAX_PART_BYTES
MAX_ANSWER_BYTES = 8 << 20
INSTRUCTIONS_PAGE = 1_000
"""A shorter list of instructions is the last."""
MAX_INSTRUCTIONS_BYTES = 256 * INSTRUCTIONS_PAGE + 16
MAX_INSTRUCTIONS = 100_000
MAX_JSON_BYTES = 32 << 20
MAX_PROBLEM_BYTES = 64 << 10
# A page of epochs is a quarter of this, or one change, which with the most seats is over half.
MAX_EPOCHS_BYTES = 1 << 20

# The last protocol version whose transactions, outcomes and ends this package can decode.
NEWEST_PROTOCOL = 2
