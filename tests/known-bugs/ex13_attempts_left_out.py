# Member 1's instructions wait. Member 2 signs a match for each, and each fails for another reason.
# Member 1's part must have
# "the counterparty's first failed attempt to match each of its pending instructions".    --control:
# each fails for its cash.
import tallyrun as t
from databases import CONTROL, Postgres, ask, in_seconds, main, need


def check(rig):
    rig.network("--no-settler")
    server, date = Postgres(rig), in_seconds(3600)

    def side(member, side, trade, cash=500, until=date):
        return t.Instruction(member, side, 100 + member, 3 - member, 102, 1, cash, trade, until)

    rig.send([side(1, t.Side.DELIVER, it) for it in "ABC"], 1)
    rig.send([side(2, t.Side.RECEIVE, "OTHER")], 2)
    status, said = rig.run(
        "govern",
        "set-quotas",
        2,
        "--accounts",
        9999,
        "--holdings",
        9999,
        "--assets",
        1,
        "--instructions",
        1,
        "--work-per-day",
        10**9,
    )
    need(status == 0, said)
    untils = {"A": date, "B": in_seconds(-60), "C": in_seconds(40 * 86_400)}
    rig.send(
        [
            side(2, t.Side.RECEIVE, it, 501)
            if CONTROL
            else side(2, t.Side.RECEIVE, it, until=until)
            for it, until in untils.items()
        ],
        2,
    )
    shown = {}
    for name, words in {"whole": [], "part": ["--member", 1]}.items():
        rig.export_once(server.create(name), *words)
        shown[name] = ask(
            server.url(name),
            "SELECT trade, status FROM failed_instructions WHERE counterparty = 1 ORDER BY 1",
        ).split()
    if shown["part"] != need(shown["whole"], "nothing failed"):
        return f"the whole export has the attempts {shown['whole']}, and the member's part {shown['part']}"


main(check)
