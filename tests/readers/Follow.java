import java.nio.file.Path;
import java.time.Duration;
import org.tallyrun.*;

/**
 * Follows a network's chain up to a height, for tests/test_large_blocks.py. It prints how many
 * transactions and endings it has seen, and ends with its input.
 */
public class Follow {
  public static void main(String[] args) throws Exception {
    long transactions = 0;
    long endings = 0;
    Network network = Network.read(Path.of(args[0]));
    try (Client client = Client.builder(network).onForgery(forgery -> {}).build();
        Follower<Block> blocks = client.blocks(1)) {
      for (long height = 1; height <= Long.parseLong(args[1]); height++) {
        Block block = blocks.next(Duration.ofMinutes(5));
        transactions += block.transactions().stream().filter(it -> it.entry() != null).count();
        endings += block.endings().stream().filter(it -> it.instruction() != null).count();
      }
    }
    System.out.println(transactions + " " + endings);
    System.in.read();
  }
}
