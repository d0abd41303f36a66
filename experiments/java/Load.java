import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.tallyrun.*;

/** Sends 40,000 payments a second for 15 s to ./devnet, checks them, and then follows the chain. */
public class Load {
  public static void main(String[] args) throws Exception {
    Signer key = SecretKey.development(new PartyId(20));
    Random random = new Random();
    try (Client client = Client.builder(Network.read(Path.of("devnet"))).build()) {
      List<CompletableFuture<Long>> waits = new ArrayList<>();
      long began = System.nanoTime();
      for (int envelope = 0; envelope < 6000; envelope++) {
        long due = began + envelope * 2_500_000L;
        LockSupport.parkNanos(due - System.nanoTime());
        List<Entry> entries = new ArrayList<>();
        for (int place = 0; place < 100; place++) {
          AccountId from = new AccountId(20 + 100 * random.nextInt(1000));
          var transfer =
              new Transaction.Transfer(from, new AccountId(1), AssetId.CASH, Amount.of(1));
          entries.add(transfer.withReference("PAY-" + envelope + "-" + place));
        }
        waits.add(
            client
                .sign(entries, key)
                .thenCompose(client::submit)
                .thenApply(
                    verdict -> {
                      if (((Verdict.Certified) verdict)
                          .outcomes().stream().anyMatch(Outcome::isFailure)) {
                        throw new IllegalStateException(verdict.toString());
                      }
                      return (System.nanoTime() - due) / 1_000_000;
                    }));
      }
      List<Long> all = waits.stream().map(CompletableFuture::join).sorted().toList();
      List<Long> warm = waits.stream().skip(2000).map(CompletableFuture::join).sorted().toList();
      System.out.printf(
          "median %d ms, p99 %d ms; after the first 5 s, p99 %d ms%n",
          all.get(3000), all.get(5940), warm.get(3960));
      System.out.println(
          "processor time: " + ProcessHandle.current().info().totalCpuDuration().get());

      long count = 0, last = client.minHeight(), following = System.nanoTime();
      try (var blocks = client.blocks(1)) {
        for (long height = 1; height <= last; height++) {
          count += blocks.next(Duration.ofMinutes(1)).transactions().size();
        }
      }
      System.out.printf(
          "followed %d at %.0f a second%n", count, count * 1e9 / (System.nanoTime() - following));
    }
  }
}
