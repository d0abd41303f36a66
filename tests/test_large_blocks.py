"""One member fills blocks with tiny transactions, and those who follow the chain keep up."""

import subprocess

import pytest

import tallyrun as t
from devnet import TALLYRUN, Devnet

PER_ENVELOPE = 8_000


@pytest.fixture
def lone(tmp_path):
    with Devnet(tmp_path, "--validators", "1", "--accounts", "100") as network:
        yield network


def submit_unfreezes(network: Devnet, envelopes: int, each: int) -> int:
    """Returns the height of the first. Unfreezing an account that is not frozen settles."""
    member = [t.SecretKey.development(17)]
    with t.BlockingClient(t.Client.open(network.folder)) as client:
        verdicts = [
            client.submit(client.sign([t.Unfreeze(17)] * each, member)) for _ in range(envelopes)
        ]
    assert all(set(verdict.outcomes) == {t.Outcome.SETTLED} for verdict in verdicts)
    return verdicts[0].height


def test_an_export_writes_a_row_once_however_often_a_block_changes_it(lone, full_size):
    submit_unfreezes(lone, 1, PER_ENVELOPE if full_size else 2_000)
    # PostgreSQL numbers the commands of a transaction, and keeps that number with each row.
    script = f"""{TALLYRUN} export --once --network {lone.folder} \\
        --postgres "postgresql://$PGUSER:$PGPASSWORD@$PGHOST:$PGPORT/$PGDATABASE"
        psql -XAtc "SELECT 'commands ' || cmin FROM accounts WHERE id = 17"
    """
    output = subprocess.check_output(["pg_virtualenv", "bash", "-euc", script], text=True)
    assert int(output.partition("commands ")[2].split()[0]) < 10


@pytest.mark.anyio
async def test_a_follower_decodes_only_the_envelope_that_it_has_reached(
    lone, full_size, monkeypatch
):
    height = submit_unfreezes(lone, 20 if full_size else 3, PER_ENVELOPE if full_size else 2_000)
    decoded, check = [], t.Envelope.__post_init__
    monkeypatch.setattr(t.Envelope, "__post_init__", lambda it: decoded.append(check(it)))
    async with t.Client.open(lone.folder) as client:
        first = await anext(client.follow(height))
    assert (first.height, first.entry.transaction, len(decoded)) == (height, t.Unfreeze(17), 1)
