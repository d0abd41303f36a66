# The check from outside

The first run of [the check](../tests/outside/README.md) since 732dbe8 is under way, at 58a49c8 with the seed 910118693.
