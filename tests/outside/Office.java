import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import java.util.function.*;
import org.tallyrun.*;

/**
 * A back office on the Java SDK, which outside.py steers, kills and judges. It reads one request a
 * line, as a tag, a name and arguments, and prints each answer as a line of JSON with that tag.
 *
 * <p>Arguments: the network's folder, the outbox's, the home validator, the next block, member 1's
 * next notice, and perhaps a file with the memory of an earlier client.
 */
public class Office {
  static final ObjectMapper JSON = new ObjectMapper();
  static Client client;
  static Outbox outbox;

  public static void main(String[] args) throws Exception {
    Client.Builder builder =
        Client.builder(Network.read(Path.of(args[0])))
            .home(Integer.parseInt(args[2]))
            .timeout(Duration.ofSeconds(10))
            .lifetime(Duration.ofSeconds(3))
            .reader(SecretKey.development(new PartyId(7)))
            .onForgery(it -> say("forgery", Map.of("said", it.toString())));
    if (args.length > 5) {
      builder.memory(Files.readAllBytes(Path.of(args[5])));
    }
    client = builder.build();
    outbox = Outbox.open(Path.of(args[1]), client);
    follow(client::blocks, args[3], it -> say("block", block(it)));
    follow(from -> client.notices(new PartyId(1), from), args[4], it -> say("notice", notice(it)));
    say("ready", Map.of());

    BufferedReader requests = new BufferedReader(new InputStreamReader(System.in));
    for (String line; (line = requests.readLine()) != null; ) {
      String[] words = line.split(" ");
      answer(words).whenComplete((it, failure) -> say(words[0], it != null ? it : failed(failure)));
    }
    System.exit(0);
  }

  static CompletableFuture<Map<String, ?>> answer(String[] words) {
    HexFormat hex = HexFormat.of();
    return switch (words[1]) {
      case "submit" ->
          client
              .submit(Envelope.parse(hex.parseHex(words[2])), Duration.parse(words[3]))
              .thenApply(Office::verdict);
      case "result" -> client.lookup(new EnvelopeId(words[2])).thenApply(Office::verdict);
      case "account" -> client.account(AccountId.parse(words[2])).thenApply(it -> account(it.get()));
      case "pay" -> {
        AccountId from = AccountId.parse(words[3]), to = AccountId.parse(words[4]);
        var payment = new Transaction.Transfer(from, to, AssetId.CASH, Amount.parse(words[5]));
        Signer key = SecretKey.development(new PartyId(from.value() % 100));
        yield outbox
            .send(words[2], List.of(payment.withReference(words[2])), key)
            .thenApply(Office::verdict);
      }
      case "memory" ->
          CompletableFuture.completedFuture(Map.of("memory", hex.formatHex(client.memory())));
      default -> throw new IllegalArgumentException(words[1]);
    };
  }

  static <T> void follow(LongFunction<Follower<T>> open, String from, Consumer<T> tell) {
    Follower<T> follower = open.apply(Long.parseLong(from));
    Runnable forEver =
        () -> {
          while (true) {
            try {
              tell.accept(follower.next(Duration.ofSeconds(5)));
            } catch (DeadlineException | RefusedException noAnswerYet) {
              LockSupport.parkNanos(100_000_000);
            } catch (InterruptedException | RuntimeException failure) {
              say("follower", failed(failure));
              return;
            }
          }
        };
    new Thread(forEver).start();
  }

  static Map<String, ?> verdict(Verdict verdict) {
    if (verdict instanceof Verdict.Certified it) {
      var outcomes = it.outcomes().stream().map(Outcome::name).toList();
      return Map.of(
          "verdict", "Certified", "id", it.envelope().hex(), "h", it.height(),
          "first", it.firstIndex(), "outcomes", outcomes);
    } else if (verdict instanceof Verdict.Unknown it && it.refusal() != null) {
      return Map.of("verdict", "Refused", "code", it.refusal().code());
    }
    return Map.of("verdict", verdict.getClass().getSimpleName(), "said", verdict.toString());
  }

  static Map<String, ?> account(Account it) {
    return Map.of(
        "h", it.height(), "owned", pairs(it.holdings()), "held", pairs(it.held()),
        "frozen", it.frozen());
  }

  static List<?> pairs(Map<AssetId, Amount> amounts) {
    return amounts.entrySet().stream()
        .map(it -> List.of(it.getKey().value(), it.getValue().units()))
        .toList();
  }

  static Map<String, ?> block(Block block) {
    var rows = new ArrayList<>();
    for (Block.Executed it : block.transactions()) {
      rows.add(List.of(it.index(), it.envelope().hex(), it.outcome().name()));
    }
    return Map.of("h", block.height(), "rows", rows);
  }

  static Map<String, ?> notice(Notice it) {
    return Map.of(
        "number", it.number(), "h", it.endings().get(0).height(), "count", it.endings().size());
  }

  static Map<String, ?> failed(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return Map.of("exception", cause.getClass().getSimpleName(), "said", cause.toString());
  }

  static void say(String tag, Map<String, ?> answer) {
    System.out.println(JSON.valueToTree(List.of(tag, answer)).toString());
  }
}
