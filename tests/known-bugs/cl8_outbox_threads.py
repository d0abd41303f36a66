"""CL8. A Java Outbox takes a thread for each envelope that waits, and then all calls fail.

The program may have about 1,000 threads, as in a container with a limit on its tasks, and sends
3,000 payments without waiting, as docs/java.md advises. --control: it keeps 100 on their way.
"""

import os
import resource
import shutil
import subprocess
from pathlib import Path

import sdk_network

PROGRAM = """
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import org.tallyrun.*;

public class Burst {
  public static void main(String[] args) throws Exception {
    Signer key = SecretKey.development(new PartyId(3));
    var cent = new Transaction.Transfer(new AccountId(3), new AccountId(103), AssetId.CASH, Amount.of(1));
    var room = new Semaphore(Integer.parseInt(args[0]));
    try (Client client = Client.builder(Network.read(Path.of("."))).build();
        Outbox outbox = Outbox.open(Path.of("outbox"), client)) {
      List<CompletableFuture<String>> sent = new ArrayList<>();
      for (int n = 0; n < 3000; n++) {
        room.acquire();
        sent.add(outbox.send("P" + n, List.of(cent.withReference("P" + n)), key).handle((verdict, failure) -> {
          room.release();
          return (verdict == null ? failure.getCause() : verdict).getClass().getSimpleName();
        }));
      }
      Map<String, Integer> ends = new TreeMap<>();
      sent.forEach(it -> ends.merge(it.join(), 1, Integer::sum));
      System.out.println(ends + " with up to " + ManagementFactory.getThreadMXBean().getPeakThreadCount() + " threads");
    }
  }
}
"""


def main():
    # The limit does not bind root, so root runs the program as a user that has no other threads.
    user = os.getuid() or 61713
    threads = subprocess.run(["ps", "-L", "-U", str(user)], capture_output=True).stdout.count(b"\n")

    def limit():
        return resource.setrlimit(resource.RLIMIT_NPROC, (threads + 1000,) * 2)

    with sdk_network.devnet() as folder:
        home = folder / "broker"
        home.mkdir()
        for file in [*Path(sdk_network.JARS).parent.glob("*.jar"), *folder.glob("devnet/*.json")]:
            shutil.copyfile(file, home / file.name)
        (home / "Burst.java").write_text(PROGRAM)
        folder.chmod(0o755)
        os.chown(home, user, -1)
        options = [
            "-Xlog:disable",
            "-XX:-UsePerfData",
            "-Xmx512m",
            "-Djava.io.tmpdir=.",
            "-cp",
            "*",
        ]
        command = ["java", *options, "Burst.java", "100" if sdk_network.CONTROL else "3000"]
        ends = subprocess.check_output(
            command,
            cwd=home,
            user=user,
            preexec_fn=limit,
            stderr=subprocess.DEVNULL,
            text=True,
            timeout=180,
        )
    print(ends, end="")
    if "Certified=3000" not in ends:
        return "payments failed on a healthy network, for want of threads"


sdk_network.conclude(main)
