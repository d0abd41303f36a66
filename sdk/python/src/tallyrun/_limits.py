"""The largest block that the rules allow, and the limits on answers that follow from it.

See "Limits on answers" in docs/reference/wire.md.
"""

MAX_TRANSACTIONS = 524_288
MAX_NOTICE_ITEMS = 294_912
"""Endings and events together."""
MAX_BLOCK_BYTES = 65_568_768

MAX_RESULT_BYTES = 768 << 10
MAX_PART_BYTES = 128 << 10
"""No notice is longer, and no proof."""

PAGE_SIZE = 4 << 20
MAX_PAGE_BYTES = PAGE_SIZE + MAX_BLOCK_BYTES + MAX_PART_BYTES

# The last protocol version whose transactions, outcomes and ends this package can decode.
NEWEST_PROTOCOL = 3
