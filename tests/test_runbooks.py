"""Follows the operators' pages word for word, on throwaway machines.

Every network here is founded by docs/operate/ceremony.md, so it has TLS and shows its ledger to
parties only. Its validators run from the Debian package, as the package's user.
"""

import json
import re
import shutil
import subprocess

import kubernetes_validate
import pytest
import yaml

from devnet import ROOT, TALLYRUN
from machines import ADDRESSES, NAMES, Machine, Machines, are_possible

VERSION = subprocess.check_output([TALLYRUN, "--version"], text=True).split()[1]
FOUNDERS = ["alder", "birch", "cedar", "dogwood"]
PAY = "tallyrun transfer 1 EUR --from 1 --to 0 --key buyer.key"
AUDIT = "tallyrun audit --config /etc/tallyrun/config.toml"
HEALTH = "curl --silent --insecure https://127.0.0.1:8640/v1/health"
VARIABLES = "export TALLYRUN_NETWORK=$PWD TALLYRUN_CA=$PWD/authorities.pem"


def manual(page: str) -> str:
    [path] = ROOT.glob(f"docs/*/{page}.md")
    return path.read_text()


def blocks(text: str, kinds: str) -> list[tuple[str, str]]:
    return re.findall(rf"^```({kinds})\n(.*?)^```$", text, re.MULTILINE | re.DOTALL)


def commands(page: str, heading: str) -> list[str]:
    """The blocks of shell between the heading that begins so and the next one."""
    text = manual(page).split(f"# {heading}")[1].split("\n##")[0]
    return [body for _, body in blocks(text, "sh")]


[GET_THE_COMMAND] = commands("installing", "Getting the command")
CONFIGURE, INIT, START = commands("installing", "With the Debian package")
AUTHORITY, CERTIFICATE = commands("ceremony", "A certificate")
[FIRST_PAYMENT] = commands("ceremony", "5.")
SAVE_KEYS, SAVE_DATA = commands("backups", "What to back up")
RESTORE_KEYS, START_AGAIN, WAIT_FOR_HISTORY = commands("backups", "Restoring one validator")
[RESTORE_DATA] = commands("backups", "Restoring the data folder")
[CONFIRM] = commands("operating", "A validator in doubt")


@pytest.fixture
def machines(tmp_path):
    """The desk and the founders, at the end of the ceremony's third step."""
    if not are_possible():
        pytest.skip("a throwaway machine takes root and namespaces")
    machines, everybody = Machines(tmp_path), ["desk", *FOUNDERS]
    try:
        for name in everybody:
            machines.boot(name)
        machines.each(everybody, GET_THE_COMMAND)
        parties, validators = commands("ceremony", "1.")
        machines["desk"].run("".join([parties, *commands("ceremony", "2.")]))
        machines.each(FOUNDERS, validators + AUTHORITY + CERTIFICATE)
        machines.pass_files_around()
        summaries = machines.each(everybody, *commands("ceremony", "3."))
        assert len(set(summaries)) == 1
        yield machines
    finally:
        machines.close()


def install(machines: Machines, names: list[str] = FOUNDERS) -> Machine:
    machines.each(names, CONFIGURE + INIT)
    machines.each(names, START)
    machines["desk"].run(FIRST_PAYMENT)
    return machines["desk"]


def newcomer(machines: Machines, name: str) -> Machine:
    machine = machines.boot(name)
    machines.pass_files_around()
    machine.run(GET_THE_COMMAND + VARIABLES)
    return machine


def replace_the_machines(machines: Machines, names: list[str]) -> None:
    for name in names:
        machines.boot(name)
    machines.each(names, GET_THE_COMMAND + RESTORE_KEYS)


def follow(machines: Machines, page: str) -> None:
    """Runs each `who$ command`, which must print the lines below it."""
    for kind, body in blocks(manual(page), "console|json"):
        if kind == "json":
            list_a_validator(machines, json.loads(body))
            continue
        for step in re.split(r"^(?=\w+\$ )", body, flags=re.MULTILINE)[1:]:
            who, command, *expected = re.split(r"\$ |\n", step.strip())
            machine = machines[who]
            if "CHECKPOINT" in command:
                checkpoint = json.loads(machines["desk"].run("tallyrun epoch --json"))["checkpoint"]
                command = command.replace("CHECKPOINT", checkpoint)
            if command == "tallyrun status":
                for line in expected:
                    machine.until(command, line)
                machine.run("while tallyrun status | grep -v healthy$ | grep https; do :; done")
                continue
            refused = expected == ["unsupported_protocol"]
            printed = machine.fails(command, 3) if refused else machine.run(command)
            assert all(line in printed for line in expected), printed
            machines.pass_files_around()


def list_a_validator(machines: Machines, listing: dict) -> None:
    for machine in machines.values():
        machine.run(f"cat ~/harbour/{listing['name']}.pem >> $TALLYRUN_CA")
        path = machine.folder / "network.json"
        network = json.loads(path.read_text())
        listed = {entry["name"]: entry for entry in [*network["validators"], listing]}
        path.write_text(json.dumps(network | {"validators": list(listed.values())}))


def survives_a_reload(machines: Machines, reload: str, log: str) -> None:
    """Dogwood is not running, so there is no quorum without alder."""
    desk, alder = machines["desk"], machines["alder"]
    desk.run(FIRST_PAYMENT)
    alder.run(reload)
    alder.until(log, "reloaded")
    desk.run(PAY)
    assert alder.run(log).count("starting validator") == 1


def start_beside_two_packages(machines: Machines, steps: list[str]) -> None:
    machines.each(["birch", "cedar"], CONFIGURE + INIT + START.splitlines()[0])
    machines["alder"].run("".join(steps))
    machines.each(["birch", "cedar"], START.splitlines()[1])


def test_with_the_debian_package(machines):
    desk, alder = install(machines, FOUNDERS[:3]), machines["alder"]
    assert "only admitted parties" in desk.fails("env -u TALLYRUN_READER tallyrun parties")
    before = alder.run("cat api.crt")
    [reload] = commands("installing", "Renewing a certificate")
    survives_a_reload(machines, f"cd ~/harbour\n{CERTIFICATE}{reload}", "cat /run/tallyrun.log")
    served = desk.run("openssl s_client -connect alder.example:8640")
    assert alder.run("cat api.crt") in served and before not in served

    alder.run("systemctl stop tallyrun; dpkg --purge tallyrun; [ ! -e /usr/bin/tallyrun ]")
    alder.run("ls /etc/tallyrun/validator.key /var/lib/tallyrun/data/FORMAT")


def test_in_a_container(machines):
    *steps, reload = commands("installing", "In a container")
    start_beside_two_packages(machines, steps)
    survives_a_reload(machines, reload, "podman logs tallyrun")
    machines["alder"].run("podman stop tallyrun; [ $(podman wait tallyrun) = 0 ]")
    boot = """
        for unit in $(cat /etc/enabled-units); do
            $(sed -n 's/^ExecStart=//p' /lib/systemd/system/$unit.service | sed 's/$LOGGING//')
        done
        [ -n "$(podman ps --quiet --filter name=tallyrun)" ]"""
    machines["alder"].run(f"{boot}\n{steps[-1].splitlines()[-1]}\npodman stop tallyrun")


def test_on_kubernetes_as_far_as_that_goes_without_a_cluster(machines):
    build, *_ = commands("installing", "In a container")
    *steps, reload = commands("installing", "On Kubernetes")
    start_beside_two_packages(machines, [build, *steps])
    survives_a_reload(machines, reload, "podman logs tallyrun-0")


def test_upgrading_going_back_and_raising_the_protocol(machines):
    """Dogwood is not running, so the version rises only once it has lost its vote."""
    desk, alder = install(machines, FOUNDERS[:3]), machines["alder"]
    [upgrade] = commands("upgrading", "Each operator upgrades")
    [go_back] = commands("upgrading", "Going back")
    propose, approve = commands("upgrading", "The governors raise")
    machines.each(FOUNDERS[:3], *commands("upgrading", "Rehearsing"))

    def status_says(line: str) -> None:
        desk.run(f"until tallyrun status | grep -x '{line}'; do sleep 0.2; done")

    for name in FOUNDERS[:3]:
        desk.until("tallyrun status", "3 of 4 are healthy")
        machines[name].run(upgrade)
    status_says("protocol 3; not ready for 4: dogwood")
    alder.run(go_back)
    status_says("protocol 3; not ready for 4: alder, dogwood")
    assert "unsupported_protocol" in desk.fails(propose.strip(), 3)
    alder.run(upgrade)
    status_says("protocol 3; not ready for 4: dogwood")
    assert "unsupported_protocol" in desk.fails(propose.strip(), 3)
    remove = "tallyrun govern change-validators --remove 3 --allow-lower-f"
    motion = re.search(r"new id (\d+)", desk.run(f"{remove} --key chair.key")).group(1)
    desk.run(f"{remove} --motion {motion} --key clerk.key")
    motion = re.search(r"new id (\d+)", desk.run(propose)).group(1)
    desk.run(f"MOTION={motion}\n{approve}")
    status_says("protocol 4")
    desk.run(PAY)


@pytest.mark.parametrize(
    ("figures", "epoch", "ahead"),
    [
        ([4800, 3000, 3000, 3000], "true", "3000"),
        ([900, 3000, 3000, None], "echo block time is kept 50 s ahead", "3050"),
        ([4800, 3000, None, None], "true", ""),
        ([None] * 4, "true", ""),
        ([3000] * 4, "false", ""),
    ],
)
def test_one_wrong_clock_does_not_decide_how_far_block_time_is_ahead(
    figures: list[int | None], epoch: str, ahead: str
) -> None:
    measure = commands("operating", "Block time is ahead of every clock")[0]
    rows = [
        f"{name}  " + (f"block time is {s} s ahead of this validator's clock" if s else "in doubt")
        for name, s in zip([*FOUNDERS, "elm (observer)"], [*figures, 9000], strict=True)
    ]
    status = "\n".join([*rows, "0 of 4 are healthy; it takes 3 to commit"])
    mock = f'tallyrun() {{ if [ $1 = epoch ]; then {epoch}; else echo "{status}"; false; fi; }}'
    script = f"set -uo pipefail; AHEAD=1\n{mock}\n{measure}echo $AHEAD"
    assert subprocess.check_output(["bash", "-c", script], text=True).strip() == ahead


def test_the_governors_get_out_of_a_block_time_that_is_ahead_of_every_clock(machines):
    """These machines share one clock, so it is the governors who first take block time ahead."""
    desk = install(machines)
    measure, propose, approve = commands("operating", "Block time is ahead of every clock")

    def decide(epoch: int) -> None:
        motion = re.search(r"new id (\d+)", desk.run(propose)).group(1)
        desk.run(f"MOTION={motion}\n{approve}tallyrun epoch --wait-for {epoch}")

    desk.run("AHEAD=86400")
    assert "would move it on for good" in desk.fails(propose.strip())
    desk.run("AHEAD=590")
    decide(1)
    # A payment that is dated by the offset settles only once blocks have made the jump.
    desk.until(PAY, "settled")
    desk.run("AHEAD=0")
    decide(2)
    desk.run("until [ $(tallyrun status | grep -c 's ahead of this') = 4 ]; do sleep 0.2; done")

    desk.run(f'AHEAD=; while [ -z "$AHEAD" ]; do\n{measure}done')
    decide(3)
    desk.until("tallyrun status", "4 of 4 are healthy")
    desk.run(PAY)


def test_no_payment_is_lost_with_one_two_or_three_of_four_disks(machines):
    desk = install(machines)
    machines.each(FOUNDERS, SAVE_KEYS)
    for name in FOUNDERS:
        machines[name].run(SAVE_DATA)

    def pay() -> dict:
        result = json.loads(desk.run(f"{PAY} --json 2>/dev/null"))
        # With three disks lost, the page promises only what the survivor has.
        status = "curl --silent --insecure https://127.0.0.1:8640/v1/status"
        while json.loads(machines["alder"].run(status))["committed"] < result["height"]:
            pass
        return result

    results = []
    for lost in [["birch"], ["birch", "cedar"], ["birch", "cedar", "dogwood"]]:
        results.append(pay())
        replace_the_machines(machines, lost)
        if len(FOUNDERS) - len(lost) < 2:
            # The copies are a quorum, and would go on from before the payments.
            machines.each(lost, RESTORE_DATA + START_AGAIN.splitlines()[0])
            for name in lost:
                machines[name].until(HEALTH, "1 more must answer")
                assert f"`{CONFIRM.strip()}`" in machines[name].run(HEALTH)
            machines["birch"].run(f"umask 077; {CONFIRM}")
            assert not machines["birch"].run("find /var/lib/tallyrun/data ! -user tallyrun")
        machines.each(lost, START_AGAIN)
        machines.each(lost, WAIT_FOR_HISTORY)
        for result in results:
            again = json.loads(desk.run(f"tallyrun result {result['id']} --validator 1 --json"))
            assert (again["height"], again["outcomes"]) == (result["height"], ["settled"])
    desk.run(PAY)
    assert "5.00 EUR" in desk.run("tallyrun account 0")
    machines.each(FOUNDERS, f"tallyrun status; {AUDIT}")


def test_a_standby_takes_over_under_load_and_signs_no_second_vote(machines):
    desk, birch = install(machines), machines["birch"]
    [fence] = commands("backups", "Failing over")
    birch.run(SAVE_KEYS)
    standby = newcomer(machines, "elm")
    shutil.copy(birch.home / "tallyrun-etc.tar.gz", standby.home)
    standby.run(RESTORE_KEYS)
    pay = "tallyrun transfer 0.01 EUR --from 1 --to 0 --key buyer.key --timeout 120s"
    desk.run(f"for n in 1 2 3; do while [ ! -e enough ]; do {pay} >> paid; done 2>> paid & done")

    def goes_on() -> None:
        desk.run(
            "had=$(wc -l < paid); until [ $(wc -l < paid) -gt $((had + 30)) ]; do sleep 0.2; done"
        )

    desk.run("until [ -e paid ]; do sleep 0.1; done")
    goes_on()
    # This is the mistake of starting it before the fence.
    standby.run("systemctl start tallyrun")
    standby.until("cat /run/tallyrun.log", "another process is running")
    goes_on()

    address = f"{ADDRESSES['birch']}/24 dev eth0"
    birch.run(f"{fence}ip link set eth0 down")
    standby.run(f"ip address flush dev eth0; ip address add {address}")
    standby.run(f"ip link set eth0 address 02:00:00:00:00:0{NAMES.index('birch')}")
    standby.run(START_AGAIN + WAIT_FOR_HISTORY)
    goes_on()
    birch.run("systemctl start tallyrun")
    birch.until("cat /run/tallyrun.log", "validator.key")

    def evidence(name: str) -> str:
        url = f"https://{name}.example:8640"
        shown = f'--header "Authorization: Bearer $(tallyrun pass chair.key --url {url})"'
        return desk.run(f"curl --silent --cacert authorities.pem {shown} {url}/v1/evidence")

    # Every vote goes to everybody. Without dogwood, each quorum has the standby's.
    assert evidence("dogwood") == "[]"
    machines["dogwood"].run("systemctl stop tallyrun")
    goes_on()
    desk.run("touch enough; wait")
    assert [evidence(name) for name in FOUNDERS[:3]] == ["[]"] * 3
    cents = 100 + int(desk.run("grep -c '^settled' paid"))
    assert f" {cents // 100}.{cents % 100:02} EUR" in desk.run("tallyrun account 0")
    machines.each(["alder", "cedar", "elm"], AUDIT)


def test_the_unit_of_a_service_runs_the_monitor(machines):
    install(machines, FOUNDERS[:3])
    desk = machines["desk"]
    desk.run("KEY=buyer.key PARTY=0\n" + "".join(commands("services", "A member's services")))
    desk.until("curl --silent http://127.0.0.1:8652/health", '"healthy":true')
    assert "tallyrun_party_quota_used{" in desk.run("curl --silent http://127.0.0.1:8652/metrics")


def test_changing_the_validators(machines):
    desk, birch = install(machines), machines["birch"]
    desk.run(f"{PAY} --json > first.json")
    newcomer(machines, "elm").run(AUTHORITY + CERTIFICATE)
    auditor = newcomer(machines, "auditor")

    # A key that was made elsewhere and moved into place can be read by root alone.
    birch.run("tallyrun keys new ~/unreadable.key --validator")
    birch.run("mv ~/unreadable.key validator.key.next")
    birch.run("tallyrun keys credentials validator.key.next --seat 1 > ~/next.json")
    replace = "tallyrun upkeep replace-credentials 1 ~/next.json --key validator.key"
    assert "validator 1 cannot read the key" in birch.fails(replace)
    birch.run("rm validator.key.next")

    follow(machines, "epochs")
    follow(machines, "trust")

    auditor.run("rm -r ~/.local/state/tallyrun; tallyrun verify first.json")
    assert "not known here yet" in auditor.fails("tallyrun verify receipt.json")
    assert "no chain of epochs" in auditor.fails(f"tallyrun epoch --trust {'0' * 64}")
    # A stranger may read nothing, so the desk lends it a key.
    auditor.run(f"export TALLYRUN_READER={desk.folder}/chair.key")
    auditor.run("tallyrun account 1; tallyrun verify receipt.json")
    auditor.fails("tallyrun verify first.json", 7)
    auditor.run("tallyrun verify --renew first.json; tallyrun verify first.json")

    # The genesis knows neither birch's key nor cedar's address. Without dogwood it takes both.
    replace_the_machines(machines, ["birch"])
    assert "it is in epoch 6" in machines["birch"].fails(f"cd /etc/tallyrun; {INIT.strip()}")
    # Its backup is from epoch 3.
    trusted = json.loads(desk.run("tallyrun epoch --json"))["checkpoint"]
    config = "/etc/tallyrun/config.toml"
    machines["birch"].run(f"sed -i '1i trusted_checkpoint = \"{trusted}\"' {config}")
    machines["birch"].run(START_AGAIN)
    machines["birch"].run("ls /etc/tallyrun/validator.key.epochs/*.6")
    desk.until("tallyrun status", "4 of 4 are healthy")
    machines["dogwood"].run("systemctl stop tallyrun")
    desk.run(PAY)
    machines.each(["birch", "cedar", "dogwood", "elm"], AUDIT)


def test_changing_the_governors(machines):
    desk = install(machines)
    newcomer(machines, "auditor")
    follow(machines, "governors")
    refused = desk.fails("tallyrun govern suspend 0 --key clerk.key", 6)
    assert "validators refuse it" in refused and "not a party or a governor" in refused
    desk.run("tallyrun govern suspend 0 --key clerk-next.key")
    assert "add `--motion 3`" in desk.fails("tallyrun govern suspend 0 --key chair.key")
    assert desk.run("tallyrun motions").count("1 of 3") == 1


def test_the_manifests_are_valid_and_name_this_version():
    for file in (ROOT / "deploy/kubernetes").iterdir():
        text = file.read_text()
        assert set(re.findall(r"image: tallyrun:(\S+)", text)) <= {VERSION}
        for resource in yaml.safe_load_all(text):
            kubernetes_validate.validate(
                resource, kubernetes_validate.latest_version(), strict=True
            )
