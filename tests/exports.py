"""Exports that begin at a snapshot, or that an earlier release has written."""

import shutil
from pathlib import Path

from desk import Desk
from devnet import eventually
from readers import ask


def take_snapshots_often(desk: Desk) -> None:
    desk.network.kill(3)
    desk.network.start(3, history={"snapshot_period_ms": 1_000, "snapshot_min_mib": 0})


def snapshot(desk: Desk) -> Path:
    """A copy of one that has all that is certified by now."""
    least = desk.client.account(0).height

    def copy() -> Path | None:
        for file in (desk.network.folder / "validator-3/data/snapshots").glob("*.snapshot"):
            if int(file.stem) >= least:
                try:
                    return Path(shutil.copy(file, desk.network.folder))
                except FileNotFoundError:
                    continue
        return None

    file = eventually(copy)
    eventually(lambda: desk.client.account(0).height > int(file.stem))
    return file


def take_back_to_format_11(database: str) -> None:
    columns = "DROP IF EXISTS opening_quantity, DROP IF EXISTS opening_cash"
    ask(database, f"ALTER TABLE written_obligations {columns}; UPDATE progress SET format = 11")
