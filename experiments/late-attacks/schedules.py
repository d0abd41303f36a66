"""Three more schedules for tests/outside/outside.py, which takes the arguments. `beside` needs OLD_RELEASE, the command of 0.4.1."""
import os, signal, subprocess, sys
from asyncio import sleep
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/outside"))
import outside
from outside import schedule

USUAL = dict(delays="continents-half", history={}, rate=1000, seconds=55, horizon=30)


@schedule(**USUAL)
async def stops(net):
    """So many are paused for 2 to 10 s that no quorum is left, and others restart meanwhile."""
    while net.running():
        await sleep(6.5)
        order, seconds = net.some(net.n), net.rng.choice([2, 3, 5, 7, 10])
        paused, restarted = order[:net.f + 1], order[-net.rng.randint(1, net.f + 1):]
        for node in paused: node.pause(True)
        await sleep(.5)
        for node in restarted: node.kill()
        await sleep(net.rng.uniform(0, seconds - 1))
        for node in restarted: node.start()
        await sleep(.5)
        for node in paused: node.pause(False)


@schedule(**USUAL | dict(seconds=45))
async def stutter(net):
    """f+1 run for only 20 ms in every 500, while all others restart."""
    while net.running():
        await sleep(8)
        order = net.some(net.n)
        slow, others = order[:net.f + 1], order[net.f + 1:]
        for node in slow: node.pause(True)
        for turn in range(14):
            for node in others * (turn == 2): node.kill()
            for node in others * (turn == 5): node.start()
            await sleep(.48)
            for node in slow: node.process.send_signal(signal.SIGCONT)
            await sleep(.02)
            for node in slow: node.process.send_signal(signal.SIGSTOP)
        for node in slow: node.pause(False)


@schedule(**USUAL | dict(proxy=True, wan=(50, 150), delays="none", matched=0))
async def beside(net):
    """Every other validator runs 0.4.1, under protocol 2, through pauses, power cuts, loss and partitions."""
    kinds = ["pause", "power", "halves", "loss", "all alone"]
    while net.running():
        await sleep(7)
        heal = outside.outage(net, kinds[:1])
        kinds.append(kinds.pop(0))
        await sleep(net.rng.choice([2, 4, 7]))
        heal()


class Mixed(subprocess.Popen):
    def __init__(self, command, **options):
        if command[1:2] == ["devnet"]:
            command = [*command, "--protocol", "2"]
        if command[1:] == ["node"] and int(options["cwd"].name.removeprefix("node")) % 2:
            command = [os.environ["OLD_RELEASE"], "node"]
        super().__init__(command, **options)


if "beside" in sys.argv:
    subprocess.Popen = Mixed
sys.exit(outside.main())
