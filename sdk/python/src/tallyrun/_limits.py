"""The largest block that the rules allow, and the limits on its parts that follow from it.

See "Limits on answers" in docs/reference/wire.md.
"""

MAX_TRANSACTIONS = 1_048_576
MAX_NOTICE_ITEMS = 557_056
"""Endings and events together."""

MAX_RESULT_BYTES = 768 << 10
MAX_PART_BYTES = 128 << 10
"""No notice is longer, and no proof."""

# The last protocol version whose transactions, outcomes and ends this package can decode.
NEWEST_PROTOCOL = 3
