# Release 0.4.0 pays a file that is cut short. The whole file then comes under another name. With
# --control this release pays the first too.
import os

import back_office
from back_office import CONTROL, main


def scenario(world):
    world.start("--no-settler")
    header, rows = "kind,from,to,asset,quantity", [f"transfer,200,201,USD,{it}.00" for it in (1, 2)]
    new = back_office.TALLYRUN
    if not CONTROL:
        back_office.TALLYRUN = os.path.abspath("target/old-release-0.4.0/tallyrun")
    world.run("submit", world.write("cut.csv", header, rows[0]))
    back_office.TALLYRUN = new
    if world.run("submit", world.write("whole.csv", header, *rows), ok=(0, 1)).returncode == 0:
        return "the first row is paid again"


main(scenario)
