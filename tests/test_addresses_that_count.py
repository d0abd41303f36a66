"""A line of network.json that is gone, or repeats a URL, has no say. A liar's pages end."""

import dataclasses
import json
import urllib.error
import urllib.request
from collections.abc import Iterator

import pytest

import tallyrun as t
from desk import VENUE, Desk, in_seconds, open_desk
from devnet import PATIENCE
from false_api import false_api
from tallyrun._codec import U64, encode


@pytest.fixture(scope="module")
def desk(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Desk]:
    with open_desk(tmp_path_factory.mktemp("lines"), "--no-settler") as desk:
        yield desk


def relay(desk: Desk, path: str, body: bytes) -> tuple[int, bytes]:
    form = "json" if path.startswith("/v1/parties") else "octet-stream"
    headers = dict.fromkeys(["accept", "content-type"], f"application/{form}")
    request = urllib.request.Request(desk.network.urls[0] + path, body or None, headers)
    try:
        with urllib.request.urlopen(request, timeout=PATIENCE) as answer:
            return answer.status, answer.read()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read()


def option_for(desk: Desk, urls: list[str], gone: list[str]) -> str:
    listing = json.loads((desk.network.folder / "network.json").read_text())
    lines = [{"name": "", "api": it, "peer": "", "gone": it in gone} for it in urls + gone]
    (desk.network.folder / "other.json").write_text(json.dumps(listing | {"validators": lines}))
    return "--network other.json"


def test_a_name_means_what_the_addresses_that_count_say(desk: Desk) -> None:
    ids = {}
    for name in "exchange", "thief":
        desk.run(f"keys new {name}.key")
        proven = desk.run(f"keys prove {name}.key --admission venue")
        ids[name] = int(desk.json(f"govern admit-party {name} venue {proven}")["created"][0])

    def swap(path: str, body: bytes) -> tuple[int, bytes]:
        status, answer = relay(desk, path, body)
        if status == 200 and path.startswith("/v1/parties"):
            *earlier, one, other = json.loads(answer)
            return 200, json.dumps([*earlier, other, one]).encode()
        return status, answer

    urls = list(desk.network.urls)
    with false_api(swap) as liar:
        files = [
            (urls, [f"{liar}/"] * 9),
            ([liar, *urls[1:], *[liar] * 8], []),
            ([urls[1]] * 4, []),
        ]
        for member, (listed, gone) in enumerate(files, 1):
            grant = f"upkeep grant-mandate --member {member} --venue exchange {desk.key(member)}"
            said = desk.run(f"{grant} {option_for(desk, listed, gone)}")
            assert f"venue {ids['exchange']} " in said


def test_a_liar_cannot_feed_the_sum_of_what_is_owed_endless_pages(desk: Desk) -> None:
    date = in_seconds(3600)
    desk.send([t.Book(101, 102, 102, 10, t.CASH, 5000, date)], VENUE)
    [true] = desk.client.obligations(1)
    pages = 0

    def invention(nth: int) -> bytes:
        place = dataclasses.replace(true.place, height=0, index=nth)
        return encode(place) + nth.to_bytes(32) + rest

    def invent(path: str, body: bytes) -> tuple[int, bytes]:
        nonlocal pages
        if not path.startswith("/v1/obligations") or pages == 60:
            return relay(desk, path, body)
        pages += 1
        numbers = range(1_000 * pages, 1_000 * (pages + 1))
        return 200, encode(len(numbers), U64) + b"".join(map(invention, numbers))

    rest = encode(true)[len(encode(true.place)) + 32 :]
    with false_api(invent) as liar:
        network = option_for(desk, [liar, *desk.network.urls[1:]], [])
        summed = desk.json(f"obligations 1 --funding --until {date} {network}")["obligations"]
    assert summed <= 16_001
