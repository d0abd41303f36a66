import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.tallyrun.*;

/** Pays a cent from one account to each of the next few, as the guide says, for test_kills.py. */
public class Payer {
  public static void main(String[] args) throws Exception {
    Network network = Network.read(Path.of(args[0]));
    int from = Integer.parseInt(args[2]), rows = Integer.parseInt(args[3]);
    Signer key = SecretKey.development(new PartyId(from % 100));
    // Envelopes live so briefly that many expire between two runs, and are signed again.
    var builder = Client.builder(network).lifetime(Duration.ofMillis(Long.parseLong(args[4])));
    try (Client client = builder.timeout(Duration.ofSeconds(3)).build();
        Outbox outbox = Outbox.open(Path.of(args[1]), client)) {
      System.out.println("ready");
      IntStream.range(0, rows)
          .parallel()
          .forEach(
              row -> {
                AccountId payer = new AccountId(from), payee = new AccountId(from + 1 + row);
                var transfer = new Transaction.Transfer(payer, payee, AssetId.CASH, Amount.of(1));
                List<Entry> entries = List.of(transfer.withReference("ROW-" + row));
                Verdict verdict;
                do {
                  verdict = outbox.send("ROW-" + row, entries, key).join();
                } while (!(verdict instanceof Verdict.Certified));
                var certified = (Verdict.Certified) verdict;
                System.out.println(row + " " + certified.outcomes() + " " + certified.height());
              });
    }
  }
}
