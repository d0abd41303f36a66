# FI17 on the member's page: a seller has exactly the shares for its sales. --control: no settler runs.
import json
import shutil

from playwright.sync_api import sync_playwright

from back_office import CONTROL, ISIN, main, ms, stamp


def scenario(world):
    count = 6000
    world.start(*["--no-settler"] * CONTROL)
    world.asset(ISIN, {200: count})
    until, first, header = (
        ms(3600),
        ms(6),
        "kind,member,account,counterparty,trade,valid_until,settle_on,asset,quantity,cash",
    )
    for side in "deliver,0,200,1", "receive,1,201,0":
        world.run(
            "submit",
            world.write(
                f"{side[:7]}.csv",
                header,
                *[
                    f"{side},T{n}@{until},{until},{stamp(first + 5 * n)},{ISIN},1,9.00"
                    for n in range(count)
                ],
            ),
        )
    api = json.loads((world.dir / "net/network.json").read_text())["validators"][0]["api"]
    false, cli = set(), []
    with sync_playwright() as p:
        browser = p.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page()
        page.goto(f"{api}/member.html?member=0")
        while ms() < first + 28000:
            false.update(page.locator("#funding tr:has(td)").all_inner_texts())
            page.wait_for_timeout(400)
            cli.append(
                any(
                    row["needs"] != "0"
                    for row in world.json("obligations", 0, "--funding")["funding"]
                )
            )
        print(page.locator("#diagnosis").inner_text())
        browser.close()
    print("the command named a need in", sum(cli), "of", len(cli))
    if false:
        return f"a seller that is never short is shown {len(false)} needs, such as {min(false).split()}"


main(scenario)
