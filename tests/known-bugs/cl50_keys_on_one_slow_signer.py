# CL50. A Java Outbox floods a signing device that holds many keys, so that payments time out. The
# device makes ten signatures a second, one at a time and in order. 450 payments are sent under 20
# keys. --control: all under one key. JARS names another build of the SDK.
import os
import subprocess

import sdk_network

PROGRAM = """
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import org.tallyrun.*;

public class Device {
  public static void main(String[] args) throws Exception {
    var device = new Semaphore(1, true);
    try (Client client = Client.builder(Network.read(Path.of("devnet"))).build();
        Outbox outbox = Outbox.open(Path.of("outbox"), client)) {
      List<CompletableFuture<String>> sent = new ArrayList<>();
      for (int n = 0; n < 450; n++) {
        int party = n % Integer.parseInt(args[0]);
        Signer key = SecretKey.development(new PartyId(party));
        Signer remote = new Signer() {
          public PublicKey publicKey() { return key.publicKey(); }
          public byte[] sign(byte[] message) throws Exception {
            device.acquire();
            try { Thread.sleep(100); return key.sign(message); } finally { device.release(); }
          }
        };
        var cent = new Transaction.Transfer(new AccountId(party), new AccountId(103), AssetId.CASH, Amount.of(1));
        sent.add(outbox.send("P" + n, List.of(cent.withReference("P" + n)), remote)
            .handle((verdict, failure) -> verdict == null ? failure.getCause().toString().replaceAll("[0-9a-f]{16,}", "KEY") : verdict.getClass().getSimpleName()));
      }
      Map<String, Integer> ends = new TreeMap<>();
      sent.forEach(it -> ends.merge(it.join(), 1, Integer::sum));
      System.out.println(ends + " with up to " + ManagementFactory.getThreadMXBean().getPeakThreadCount() + " threads");
    }
  }
}
"""


def main():
    with sdk_network.devnet("--no-settler") as folder:
        (folder / "Device.java").write_text(PROGRAM)
        jars = os.environ.get("JARS", sdk_network.JARS)
        command = [
            "java",
            "-XX:-UsePerfData",
            "-Djava.io.tmpdir=.",
            "-cp",
            jars,
            "Device.java",
            "1" if sdk_network.CONTROL else "20",
        ]
        ends = subprocess.check_output(command, cwd=folder, text=True)
    print(ends, end="")
    if "Certified=450" not in ends:
        return "payments failed, though the network and the signer were sound"


sdk_network.conclude(main)
