"""The command line signs no close-out whose compensation could be paid while the net stays."""

import json

import tallyrun as t
from desk import VENUE, open_desk


def test_two_stops_are_no_close_out_in_a_file_or_in_a_draft(tmp_path):
    with open_desk(tmp_path, "--no-settler") as desk:
        book = t.Book(121, 122, 122, 100, t.CASH, 5_000_00, desk.date)
        desk.send([book], VENUE)
        before = desk.holdings(122)

        def close_out(name: str, terms: str) -> str:
            (tmp_path / name).write_text(
                "kind,from,to,member,obligation,asset,quantity,cash,mark,linked\n"
                "transfer,122,121,,,USD,1250.00,,,true\n"
                f"waive,,,21,{book.net.hex()},,,,stopped,true\n"
                f"waive,,,22,{book.net.hex()},{terms},false\n"
            )
            return f"submit {name}"

        assert "booking its opposite" in desk.complaint(close_out("stops.csv", ",,,stopped"))
        assert "not_due" in desk.run(close_out("waiver.csv", "S122,100,5000.00,"), [3])

        desk.key(22)
        signers = f"{desk.key(21)} --cosigner {desk.run('keys show 22.key')}"
        desk.run(f"{close_out('draft.csv', 'S122,100,5000.00,')} {signers} --draft draft.json")
        draft = json.loads((tmp_path / "draft.json").read_text())
        draft["content"]["entries"][2]["transaction"]["waive"]["mark"] = "stopped"
        (tmp_path / "draft.json").write_text(json.dumps(draft | {"signatures": [None, None]}))
        edited = desk.json("sign draft.json", [6])["id"]
        assert "by half" in desk.complaint(f"sign draft.json --id {edited} {desk.key(22)}")
        assert desk.holdings(122) == before
