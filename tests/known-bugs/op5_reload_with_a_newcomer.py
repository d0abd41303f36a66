# OP5. A newcomer's address is added to `peers.addresses`, as the config's comment says, and the
# validator gets SIGHUP.
# --control: the address is not added.
import signal

from operators import CONTROL, CannotRun, Net, main, say, until


def test():
    net = Net().found()
    node, last, newcomer = net.nodes[0], net.nodes[3], net.admit()
    net.require_health()
    if not CONTROL:
        node.config.write_text(
            node.config.read_text().replace(
                f'"{last.peer}",\n', f'"{last.peer}",\n    "{newcomer.peer}",\n'
            )
        )
    node.send(signal.SIGHUP)
    said = until(lambda: [line for line in node.log(50).splitlines() if "reload" in line], 10)
    if not said:
        raise CannotRun("the log says nothing of a reload")
    say(said[-1])
    return (
        "cannot reload" in said[-1]
        and "SIGHUP reloads neither addresses nor the certificate once a newcomer is listed"
    )


main(test)
