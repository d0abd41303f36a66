import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.tallyrun.*;

/** Pays from an outbox whose memory cannot be saved, and prints why not, for test_sdk_verdicts.py. */
public class ForgetfulPayer {
  public static void main(String[] args) throws Exception {
    Path folder = Path.of(args[1]);
    try (Client client = Client.builder(Network.read(Path.of(args[0]))).build();
        Outbox outbox = Outbox.open(folder, client);
        var memories = Files.newDirectoryStream(folder, "*.memory")) {
      Files.createDirectory(Path.of(memories.iterator().next() + ".partial"));
      // This shows it that the first epoch has ended.
      AccountId payer = new AccountId(200), payee = new AccountId(201);
      client.account(payer).join();
      var transfer = new Transaction.Transfer(payer, payee, AssetId.CASH, Amount.of(1));
      Signer key = SecretKey.development(new PartyId(0));
      var sent = outbox.send("ROW", List.of(transfer.withReference("ROW")), key);
      System.out.println(sent.handle((verdict, failure) -> failure).join());
    }
  }
}
