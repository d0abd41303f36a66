"""`verify` must fail for a receipt whose envelope has a signature of zeros, and for a failure's receipt that begins with "outcomes":["settled"]. --control changes the height instead."""

import json

from recorded_validators import CONTROL, main


def test(c):
    c.found()
    text = c.cli("transfer", 10**9, "USD", "--from", 120, "--to", 121, "--json", only_output=True)[
        1
    ]
    saved, file = json.loads(text), c.dir / "receipt.json"

    def verifies(text):
        file.write_text(text)
        return c.cli("verify", file)[0] == 0

    assert verifies(text) and saved["outcomes"] == ["insufficient_cash"]
    forged = (
        {"another height": json.dumps(saved | {"height": 10**6})}
        if CONTROL
        else {
            "a signature of zeros": text.replace(saved["envelope"]["signatures"][0], "0" * 128),
            "a second `outcomes`": '{"outcomes":["settled"],' + text[1:],
        }
    )
    return (
        taken := [name for name, it in forged.items() if verifies(it)]
    ) and "verified with " + ", and with ".join(taken)


main(test)
