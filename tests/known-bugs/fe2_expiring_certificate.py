"""One validator's API certificate runs out while it is running, and is then renewed."""

import signal
import time
from pathlib import Path

from namespaces import Network, certificate, expect, finish, sh

certificate("IP:127.0.0.1")
certificate("IP:127.0.0.1", "short")
Path("index").touch()
Path("ca.cnf").write_text(
    "[ca]\ndefault_ca=d\n[d]\ndatabase=index\nnew_certs_dir=.\nrand_serial=yes\ndefault_md=sha256\npolicy=p\ncopy_extensions=copy\n[p]\nCN=supplied\n"
)
network = Network(api="https://127.0.0.1:2700{}")
network.configure(0, "^tls = .*", 'tls = { certificate = "short.crt", key = "short.key" }')
network.run()
ends = time.time() + 5
sh(
    "openssl req -new -key short.key -subj /CN=api -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE -out short.csr"
)
sh(
    "openssl ca -batch -notext -config ca.cnf -cert ca.pem -keyfile ca.key -in short.csr -out short.crt -enddate "
    + time.strftime("%Y%m%d%H%M%SZ", time.gmtime(ends))
)
network.processes[0].send_signal(signal.SIGHUP)
time.sleep(ends + 2 - time.time())
paid = network.pay()
expect(paid[0] == 0, "its members pay through the others", paid[2])
status = network.command("status")
expect(
    "xpired" in status[1],
    "`tallyrun status` names the cause",
    [line for line in status[1].splitlines() if "xpired" in line][:1],
)
before = len(network.log(0))
network.processes[0].send_signal(signal.SIGHUP)
time.sleep(1)
expect(
    "xpire" in network.log(0)[before:],
    "a reload with the expired certificate says so",
    network.log(0)[before:],
)
expect(network.health(0)[0] == 503, "its health, which routes clients, fails", network.health(0))
certificate("IP:127.0.0.1", "short")
network.processes[0].send_signal(signal.SIGHUP)
time.sleep(1)
expect("xpired" not in network.command("status")[1], "a renewal takes effect without a restart")
finish()
