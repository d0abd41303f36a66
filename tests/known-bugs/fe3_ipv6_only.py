"""A network whose addresses are all IPv6 must start from the configs that `tallyrun config` writes."""

from pathlib import Path

from namespaces import Network, certificate, expect, finish, machine, within

certificate(",".join(f"IP:fd77::1{i}" for i in range(4)))
network = Network(peer="[fd77::1{}]:27100", api="https://[fd77::1{}]:27000")
network.prefix = {i: machine(f"m{i}", [f"fd77::1{i}/64"]) for i in range(4)}
network.init()
for i in range(4):
    network.start(i)
started = within(15, network.is_healthy)
expect(
    started,
    "it starts with the configs as written",
    [line for line in network.log(0).splitlines() if "WARN" in line][:1],
)
if not started:
    for i in range(4):
        network.stop(i)
        Path(f"v{i}.toml").write_text(
            Path(f"v{i}.toml").read_text().replace('listen = "0.0.0.0', 'listen = "[::]')
        )
        network.start(i)
    expect(within(20, network.is_healthy), "it starts once both `listen` lines say [::]")
paid = network.pay()
expect(paid[0] == 0, "the command line pays", paid[2])
paid = network.python_pays()
expect("Certified" in paid, "Python pays", paid)
finish()
