# A file that has been paid is copied to another folder, and submitted by another user.
#   --control  by the same user
from back_office import CONTROL, main


def scenario(world):
    world.start("--no-settler")
    lines = "kind,from,to,asset,quantity", "transfer,200,201,USD,1.00"
    world.run("submit", world.write("day.csv", *lines))
    once = world.has(201, "USD")
    (world.dir / "elsewhere").mkdir()
    if not CONTROL:
        world.env["XDG_STATE_HOME"] = str(world.dir / "elsewhere")
    world.run("submit", world.write("elsewhere/day.csv", *lines), ok=(0, 1))
    if world.has(201, "USD") != once:
        return "the copy was paid again"


main(scenario)
