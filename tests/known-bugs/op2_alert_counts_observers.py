# OP2. Evaluates TallyrunNoValidatorToSpare from deploy/alerts.yml on the metrics of 4 validators
# with 3 observers.
# --control: no observers.
import math
import re
from pathlib import Path

from operators import CONTROL, Net, main, say, until

RULE = re.search(
    r"TallyrunNoValidatorToSpare\s+expr: (?:>-)?(.*?)\n\s+for:",
    Path("deploy/alerts.yml").read_text(),
    re.S,
)[1]


def fires(node):
    values = {f"tallyrun_{name}": value for name, value in node.metrics().items()}
    return eval(" ".join(RULE.split()), {"floor": math.floor}, values)


def test():
    net = Net().found()
    watcher, wrong = net.nodes[0], []

    def figures():
        return {name: watcher.metrics()[name] for name in ("peers", "peers_connected")}

    if not CONTROL:
        observer = net.admit()
        net.require_health()
        observer.stop()
        if until(lambda: fires(watcher), 12):
            wrong.append("it fires while all 4 validators are up and only an observer is down")
        say("only the observer is down:", figures(), "fires:", fires(watcher))
        observer.start()
        net.admit(), net.admit()
        net.require_health()
    net.nodes[3].stop()
    if not until(lambda: fires(watcher), 20):
        wrong.append("it is silent while 1 of 4 validators is down")
    say("one validator is down:", figures(), "fires:", fires(watcher))
    return wrong and "TallyrunNoValidatorToSpare: " + ", and ".join(wrong)


main(test)
