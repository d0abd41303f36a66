"""A copy of a data folder passes `audit --backup` only if a network could go on from it."""

import re
import shutil
import subprocess

import pytest

from desk import Desk
from devnet import ROOT, TALLYRUN, Devnet, eventually

END_THE_EPOCH = (
    "govern set-parameters --max-skew-ms 750 --max-block-work 8388608"
    " --max-lane-work 16777216 --max-uncertified-work 67108864"
)


@pytest.fixture
def desk(tmp_path):
    with Devnet(tmp_path, "--accounts", "1000", "--delays", "continents-half") as network:
        yield Desk(network, None)


def copy(desk, validator):
    home = desk.network.folder / f"validator-{validator}"
    desk.network.kill(validator)
    shutil.rmtree(home / "copy", ignore_errors=True)
    shutil.copytree(home / "data", home / "copy")


def objection(desk, validator):
    home = f"validator-{validator}"
    words = f"audit --config {home}/config.toml --backup {home}/copy"
    check = desk.start(words, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    _, notes = check.communicate()
    assert check.returncode == bool(notes)
    return notes


def back_up(desk, validator):
    def attempt():
        copy(desk, validator)
        desk.network.start(validator)
        desk.network.wait_until_healthy(validator)
        return not objection(desk, validator)

    eventually(attempt)


def status(desk, validator):
    return desk.network.get(validator, "/v1/status")


def test_a_copy_is_refused_for_another_owner_but_not_for_a_second_chain(desk):
    back_up(desk, 0)
    own, other = (desk.network.folder / f"validator-{it}/copy" for it in range(2))
    shutil.copytree(own, other)
    assert "validator 1" in objection(desk, 1)

    sound = (own / "FORMAT").read_text()
    (own / "FORMAT").write_text(sound.replace("validator", "validatos"))
    assert "validatos" in objection(desk, 0)
    (own / "FORMAT").write_text(sound)
    assert not objection(desk, 0)

    # The runbook copies only what passes, and such a folder may hold the only record of payments.
    (own / f"FORKED-rival-0-1-{'0' * 64}").touch()
    assert not objection(desk, 0)


def test_copies_from_before_an_epochs_end_are_refused_and_all_go_on_from_later_ones(desk):
    network = desk.network
    back_up(desk, 0)
    desk.run(END_THE_EPOCH)
    eventually(lambda: all(status(desk, it)["epoch"] == 1 for it in range(4)))
    assert "an epoch has ended" in objection(desk, 0)

    paid = desk.json(f"transfer 1 USD --from 0 --to 1 {desk.key(0)}")
    # One new copy is enough, but a quorum needs data.
    for validator in 1, 2:
        back_up(desk, validator)
    for validator in range(4):
        network.kill(validator)
    for validator in 0, 1, 2:
        home = network.folder / f"validator-{validator}"
        shutil.rmtree(home / "data")
        shutil.copytree(home / "copy", home / "data")
        network.start(validator)
    for validator in 2, 1:
        desk.run(f"confirm --config validator-{validator}/config.toml")
    for validator in 0, 1, 2:
        network.wait_until_healthy(validator)
    assert desk.json(f"result {paid['id']} --validator 0")["height"] == paid["height"]


def test_results_beyond_the_chain_or_a_start_that_never_ended_make_no_backup(desk):
    network, home = desk.network, desk.network.folder / "validator-0"
    back_up(desk, 0)
    paid = desk.json(f"transfer 1 USD --from 0 --to 1 {desk.key(0)}")
    eventually(lambda: status(desk, 0)["executed"] > paid["height"])
    # Results reach their file some time later, and a kill loses those that have not.
    log = max(home.glob("data/results/*.log"))
    written = log.stat().st_size
    eventually(lambda: log.stat().st_size > written)
    for validator in range(4):
        network.kill(validator)
    shutil.rmtree(home / "copy/results")
    shutil.copytree(home / "data/results", home / "copy/results")
    assert "that it does not hold" in objection(desk, 0)

    shutil.rmtree(home / "data")
    network.start(0)
    status(desk, 0)
    copy(desk, 0)
    assert "had not finished starting" in objection(desk, 0)


def test_a_node_that_signs_nothing_has_its_commits_on_disk_all_the_same(desk):
    desk.run("govern change-validators --remove 3 --allow-lower-f")
    eventually(lambda: status(desk, 3)["epoch"] == 1)
    paid = desk.json(f"transfer 1 USD --from 0 --to 1 {desk.key(0)}")
    audit = "audit --config validator-3/config.toml"
    eventually(lambda: desk.json(audit)["height"] >= paid["height"])


def restore(desk, validator):
    home = desk.network.folder / f"validator-{validator}"
    shutil.rmtree(home / "data")
    shutil.copytree(home / "copy", home / "data")
    desk.network.start(validator)
    status(desk, validator)


def commands_for_a_second_chain():
    """Those that the runbook quotes, by their names."""
    runbook = (ROOT / "docs/operate/backups.md").read_text().partition("## A second chain\n")[2]
    return {words.split()[0]: words for words in re.findall(r"`tallyrun ([^`]+)`", runbook)}


def test_a_survivor_that_has_met_a_second_chain_goes_on_with_its_own_once_that_is_chosen(desk):
    network, others, survivor = desk.network, (0, 1, 2), 3
    runbook = commands_for_a_second_chain()
    assert runbook.keys() == {"confirm", "choose-chain", "epoch"}
    for validator in others:
        back_up(desk, validator)
    parted = status(desk, survivor)["committed"]
    eventually(lambda: status(desk, survivor)["committed"] > parted + 40)
    paid = desk.json(f"transfer 1 USD --from 0 --to 1 {desk.key(0)}")
    audit = "audit --config validator-3/config.toml"
    eventually(lambda: desk.json(audit)["height"] >= paid["height"])
    for validator in others:
        network.kill(validator)
    eventually(lambda: desk.json(audit)["height"] >= status(desk, survivor)["executed"])
    last = status(desk, survivor)
    network.kill(survivor)

    # A start costs views, so this chain reaches a later view while it is still the shorter one.
    for validator in others:
        restore(desk, validator)
    for validator in 2, 1:
        desk.run(f"{runbook['confirm']} --config validator-{validator}/config.toml")
    for restarted in others * 2:
        for validator in others:
            network.wait_until_healthy(validator)
        network.kill(restarted)
        network.start(restarted)
    network.wait_until_healthy(2)
    eventually(lambda: status(desk, 1)["view"] > last["view"] + 6)
    committed = status(desk, 1)["committed"]
    eventually(lambda: status(desk, 1)["committed"] > committed)
    network.kill(0)
    network.start(survivor)
    home = network.folder / "validator-3"
    check = [TALLYRUN, "audit", "--backup", home / "data", "--config", home / "config.toml"]

    def sees_the_fork():
        return any(home.glob("data/FORKED-rival-*"))

    # It stores the other chain's QC, or sees the fork if that chain is the longer one by now.
    eventually(
        lambda: (
            sees_the_fork() or b"does not hold" in subprocess.run(check, capture_output=True).stderr
        )
    )

    for validator in 1, 2, survivor:
        network.kill(validator)
    saw_the_fork = sees_the_fork()
    choice = desk.json(runbook["choose-chain"].replace("/etc/tallyrun", "validator-3"))
    assert choice["height"] >= paid["height"]
    assert saw_the_fork or choice["has_forgotten"]
    for validator in others:
        restore(desk, validator)
    network.start(survivor)
    for validator in survivor, 2:
        desk.run(f"confirm --config validator-{validator}/config.toml")
    for validator in range(4):
        network.wait_until_healthy(validator)
    assert desk.json(f"result {paid['id']} --validator 0")["height"] == paid["height"]

    desk.run(END_THE_EPOCH)
    eventually(lambda: all(status(desk, it)["epoch"] == 1 for it in range(4)))
    assert len({desk.run(f"{runbook['epoch']} --validator {it}") for it in range(4)}) == 1
