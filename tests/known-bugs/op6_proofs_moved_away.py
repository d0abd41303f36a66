# OP6. With the owners and modes that the Debian package makes, backups.md#a-second-chain's "move
# both the data folder and the
# proofs away, and start it once more". It needs root, and 65534 stands for the user tallyrun.
# --control: only the data is moved.
import os
import shutil
import subprocess
from pathlib import Path

from operators import CONTROL, NEW, CannotRun, Net, main, say, until

USER = 65534


def test():
    if os.geteuid():
        raise CannotRun("this needs root")
    net = Net().found()
    node = net.nodes[0]
    node.stop()
    binary = shutil.copy(NEW, net.dir / "tallyrun")
    subprocess.run(
        f"chmod 755 .. . && chown {USER} . && chown -R 0:{USER} etc && chmod 750 etc && chmod 640 etc/validator.key"
        f" && chown -R {USER} etc/validator.key.epochs",
        shell=True,
        check=True,
        cwd=node.home,
    )
    node.data.rename(node.home / "data-away")
    if not CONTROL:
        Path(f"{node.key}.epochs").rename(node.home / "epochs-away")
    with open(node.home / "log", "w") as log:
        node.process = subprocess.Popen(
            [binary, "node", "--config", node.config, "--stop-with-stdin"],
            user=USER,
            group=USER,
            extra_groups=[],
            cwd="/",
            stdin=subprocess.PIPE,
            stderr=log,
        )
    until(lambda: not node.running() or node.healthy(), 30)
    if node.healthy():
        return None
    say(node.log(1))
    if "cannot keep the proofs" not in node.log(3):
        raise CannotRun(node.log(3))
    return "after the runbook's step the validator cannot start"


main(test)
