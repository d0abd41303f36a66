import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.tallyrun.*;

/** Books a trade through the outbox of the network in this folder, and prints its height. */
public class Booker {
  public static void main(String[] args) throws Exception {
    var builder = Client.builder(Network.read(Path.of("."))).timeout(Duration.parse(args[0]));
    Instant date = Instant.parse("2024-01-03T00:00:00Z");
    AccountId seller = new AccountId(104), buyer = new AccountId(105);
    var book =
        new Transaction.Book(
            seller, buyer, new AssetId(105), Amount.of(10), AssetId.CASH, Amount.of(500), date);
    try (Client client = builder.build();
        Outbox outbox = Outbox.open(Path.of("outbox"), client)) {
      System.out.println("remembered " + client.minHeight());
      for (String name : List.of(args).subList(1, args.length)) {
        Signer venue = SecretKey.development(new PartyId(100));
        Verdict verdict = outbox.send(name, List.of(book.withReference(name)), venue).join();
        System.out.println(name + " " + (verdict instanceof Verdict.Certified it ? it.height() : 0));
      }
    }
  }
}
