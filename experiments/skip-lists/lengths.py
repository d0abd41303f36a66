"""How many links a proof takes with each choice of the second checkpoint that a checkpoint names."""

import random


def lowest_bit(height):
    return height & (height - 1)


def two_bits(height):
    """Odd heights skip further than even ones, as the index of Bitcoin's blocks does."""
    if height < 2:
        return 0
    return lowest_bit(lowest_bit(height - 1)) + 1 if height & 1 else lowest_bit(height)


def skew_binary(height):
    rest = height
    while rest & (rest + 1):
        rest -= (1 << rest.bit_length() - 1) - 1
    return height - rest


def links(skip, top, bottom):
    count = 0
    while top > bottom:
        top = skip(top) if skip(top) >= bottom else top - 1
        count += 1
    return count


dice = random.Random(1)
tops = [dice.randrange(10**6, 10**9) for _ in range(20_000)]
pairs = [(top, top - dice.randrange(10**6)) for top in tops]
for rule in lowest_bit, two_bits, skew_binary:
    lengths = [links(rule, top, bottom) for top, bottom in pairs]
    print(f"{rule.__name__}: {sum(lengths) / len(lengths):.0f} on average, at most {max(lengths)}")
