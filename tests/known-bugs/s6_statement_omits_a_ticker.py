# S6. An account holds 500 shares with the ticker AMD, which is also a currency's code.
#   --control  the ticker is INTC
from back_office import CONTROL, Office, main, parse


def scenario(world):
    ticker = "INTC" if CONTROL else "AMD"
    world.start()
    world.asset(ticker, {200: 500})
    office = Office(world, 0)
    files = office.iso("statements", "--account", 200)
    said = office.last.stdout + office.last.stderr
    print(said, [(path.name, parse(path).findtext("StmtGnlDtls/UpdTp/Cd")) for path in files])
    lacking = [path.name[13:21] for path in files if f">{ticker}<" not in path.read_text()]
    assert len(files) == 2
    return (
        lacking
        and ticker not in said
        and f"{lacking} lack the 500 {ticker}, and the command does not say so"
    )


main(scenario)
