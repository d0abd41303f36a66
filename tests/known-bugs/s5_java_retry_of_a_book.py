# S5. Java's Outbox is given the same booking twice under one name. Its date has microseconds, as
# Instant.now() has.
#   --control  the date is in whole milliseconds
import os
import subprocess

from back_office import CONTROL, main

SOURCE = """
import java.nio.file.*; import java.time.*; import java.util.*; import org.tallyrun.*;
public class Retry { public static void main(String[] args) throws Exception {
  try (Client client = Client.builder(Network.read(Path.of("net"))).build(); Outbox outbox = Outbox.open(Path.of("box"), client)) {
    Signer venue = SecretKey.development(new PartyId(100));
    Instant date = Instant.ofEpochMilli(System.currentTimeMillis() + 86_400_000).plusNanos(Long.parseLong(args[0]));
    List<Entry> entries = List.of(new Transaction.Book(new AccountId(150), new AccountId(151), new AssetId(3), Amount.of(1),
        AssetId.CASH, Amount.of(5), date).withReference("B"));
    for (String attempt : List.of("first", "retry")) {
      try { System.out.println(attempt + " " + ((Verdict.Certified) outbox.send("B", entries, venue).join()).outcomes()); }
      catch (Exception failure) { System.out.println(attempt + " " + failure); }
    }
  }
}}"""


def scenario(world):
    world.start()
    done = subprocess.run(
        [
            "java",
            "-cp",
            os.path.abspath("sdk/java/target") + "/*",
            world.write("Retry.java", SOURCE),
            "0" if CONTROL else "123000",
        ],
        cwd=world.dir,
        env=world.env,
        capture_output=True,
        text=True,
        timeout=120,
    )
    print(done.stdout, done.stderr)
    first, retry = done.stdout.splitlines()
    assert "MATCHED" in first
    return "MATCHED" not in retry and f"the booking is on the ledger, and its {retry}"


main(scenario)
