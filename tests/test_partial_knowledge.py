"""Clients that lack a cosigner's signature, a fresh list or a pass."""

import json
import shutil

import pytest

import tallyrun as t
from desk import open_desk
from devnet import PATIENCE, eventually


@pytest.fixture
def desk(tmp_path):
    with open_desk(tmp_path, "--no-settler") as desk:
        yield desk


def test_the_receipt_of_a_draft_verifies_although_another_copy_was_finished(desk):
    folder = desk.network.folder
    buyer = desk.run("keys new buyer.key").split()[0]
    key = t.SecretKey.read(folder / "buyer.key")
    desk.send([t.RotateKey(1, key.prove(desk.network.genesis.network, t.ForSigning(1)))], 1)
    draft = desk.json(f"transfer 1 USD --from 100 --to 101 --draft seller.json --cosigner {buyer}")
    shutil.copy(folder / "seller.json", folder / "buyer.json")
    desk.run(f"sign buyer.json --id {draft['id']} --key buyer.key")
    receipt = eventually(
        lambda: "certified" in (it := desk.json("sign seller.json", range(8))) and it
    )
    (folder / "receipt.json").write_text(json.dumps(receipt))
    desk.run("verify receipt.json")

    receipt["envelope"]["signatures"][1] = "1" * 128
    (folder / "receipt.json").write_text(json.dumps(receipt))
    assert "false signature" in desk.complaint("verify receipt.json")


def test_a_twin_motion_is_refused_while_no_list_is_fresh(desk):
    desk.run("keys new clerk.key")
    proven = desk.run("keys prove clerk.key --governor")
    desk.run(f"govern change-governors --add {proven} --threshold 2")
    desk.run("govern suspend 7", range(8))
    eventually(lambda: all(desk.network.get(it, "/v1/motions") for it in (0, 1)))
    desk.network.kill(2)
    desk.network.kill(3)
    hasty = "--max-age 1s --timeout 3s"
    eventually(lambda: not desk.run(f"motions {hasty}", range(8)))
    assert "already proposes this" in desk.complaint(f"govern suspend 7 --key clerk.key {hasty}")


def test_a_client_without_a_pass_is_told_that_a_proof_of_expiry_takes_one(desk):
    network, key = desk.network, t.SecretKey.development(0)
    for validator in range(4):
        network.kill(validator)
        network.start(validator, api={"readers": "parties"})
    with (
        t.BlockingClient(t.Client(network.genesis, network.urls, lifetime=1)) as stranger,
        t.BlockingClient(t.Client(network.genesis, network.urls, reader=key)) as member,
    ):
        envelope = stranger.sign([t.Transfer(100, 101, t.CASH, 1)], [key])
        assert isinstance(member.lookup(envelope, timeout=PATIENCE), t.Expired)
        eventually(lambda: "send a pass" in str(stranger.submit(envelope, timeout=1)))
