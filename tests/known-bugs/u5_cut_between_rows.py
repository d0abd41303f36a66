# A file of three payments is cut after its second row, and submitted.
#   --control  its writer has stated the number of rows
from back_office import CONTROL, main


def scenario(world):
    world.start("--no-settler")
    rows = [f"transfer,200,201,USD,{it}.00" for it in (1, 2, 3)]
    cut = world.write("day.csv", "kind,from,to,asset,quantity", *rows[:2])
    if world.run("submit", cut, *["--rows", len(rows)] * CONTROL, ok=(0, 1)).returncode == 0:
        return "a file that lacks its last row passes for whole"


main(scenario)
