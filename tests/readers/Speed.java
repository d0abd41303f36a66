import java.nio.file.Path;
import java.time.Duration;
import org.tallyrun.*;

/** Times a new client that reads so many transactions and endings, for test_reading_speed.py. */
public class Speed {
  public static void main(String[] args) throws Exception {
    Duration patience = Duration.ofMinutes(1);
    try (Client client = Client.builder(Network.read(Path.of(args[0]))).build();
        Follower<Block> blocks = client.blocks(1);
        Follower<Notice> notices = client.notices(new PartyId(0), 0)) {
      long began = System.nanoTime();
      for (long left = Long.parseLong(args[1]); left > 0; ) {
        var transactions = blocks.next(patience).transactions();
        left -= transactions.stream().filter(it -> it.entry() != null).count();
      }
      long followed = System.nanoTime();
      for (long left = Long.parseLong(args[2]); left > 0; ) {
        left -= notices.next(patience).endings().size();
      }
      System.out.println((followed - began) / 1e9 + " " + (System.nanoTime() - followed) / 1e9);
    }
  }
}
