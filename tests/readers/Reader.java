import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import org.tallyrun.*;

/**
 * Makes reads with the Java SDK, for tests/test_proven_reads.py. A JVM is slow to start, so this
 * one prints a port, at which it takes each Question of tests/readers/__init__.py and answers with
 * a Reading. It ends with its input.
 */
public class Reader {
  static final ObjectMapper JSON = new ObjectMapper();
  static final HexFormat HEX = HexFormat.of();
  static final PartyId MEMBER = PartyId.parse("0");

  public static void main(String[] args) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.setExecutor(Executors.newCachedThreadPool());
    server.createContext("/", Reader::serve);
    server.start();
    System.out.println(server.getAddress().getPort());
    System.in.read();
    System.exit(0);
  }

  static void serve(HttpExchange exchange) throws IOException {
    JsonNode question = JSON.readTree(exchange.getRequestBody());
    List<URI> urls = new ArrayList<>();
    question.get("urls").forEach(url -> urls.add(URI.create(url.asText())));
    Duration within = Duration.ofMillis(question.get("within_ms").asLong());
    Client.Builder builder =
        Client.builder(Network.of(Path.of(question.get("genesis").asText()), urls))
            .memory(HEX.parseHex(question.get("memory").asText()))
            .reader(question.get("has_pass").asBoolean() ? SecretKey.development(MEMBER) : null)
            .onForgery(forgery -> {})
            .timeout(within);
    Map<String, Object> reading = new HashMap<>();
    try (Client client = builder.build()) {
      try {
        reading.put("answer", read(client, question, within));
      } catch (Exception failure) {
        reading.put("error", failure.toString());
      }
      reading.put("memory", HEX.formatHex(client.memory()));
      reading.put("min_height", client.minHeight());
    }
    exchange.sendResponseHeaders(200, 0);
    JSON.writeValue(exchange.getResponseBody(), reading);
  }

  static Object read(Client client, JsonNode question, Duration within) throws Exception {
    Envelope envelope = Envelope.parse(HEX.parseHex(question.get("envelope").asText()));
    return switch (question.get("read").asText()) {
      case "submit" -> verdict(client.submit(envelope).get());
      case "result", "expiry" -> verdict(client.lookup(envelope).get());
      case "result by id" -> verdict(client.lookup(envelope.id()).get());
      case "account" -> {
        Account account = client.account(AccountId.parse("100")).get().orElseThrow();
        yield place(account.height(), account.time());
      }
      case "series" -> {
        Series series = client.series(MEMBER, "S-1").get();
        yield series.turns() == 1 ? place(series.height(), series.time()) : series.toString();
      }
      case "used id" ->
          client.usedId(MEMBER, "I-1").get().orElseThrow().outcome().name().toLowerCase();
      case "line" -> {
        CreditLine.Certified line = client.line(MEMBER, PartyId.parse("1")).get();
        yield place(line.height(), line.time());
      }
      case "prices" -> {
        PriceList prices = client.prices(MEMBER).get();
        yield place(prices.height(), prices.time());
      }
      case "assets" -> {
        var assets = List.copyOf(client.assets().get().values());
        var last = assets.get(assets.size() - 1);
        yield last.symbol() + " " + last.decimals();
      }
      case "ending" -> {
        Instruction sale =
            envelope.entries().stream()
                .map(entry -> entry.transaction())
                .filter(Instruction.class::isInstance)
                .map(Instruction.class::cast)
                .findFirst()
                .orElseThrow();
        Ending ending = client.ending(sale, within).get();
        yield place(ending.height(), ending.time());
      }
      case "notices" -> {
        try (var notices = client.notices(MEMBER, question.get("notice").asLong())) {
          Ending ending = notices.next(within).endings().get(0);
          yield place(ending.height(), ending.time());
        }
      }
      case "blocks" -> {
        try (var blocks = client.blocks(question.get("height").asLong())) {
          Block block = blocks.next(within);
          yield place(block.height(), block.time());
        }
      }
      case "trust" -> {
        client.trust(question.get("checkpoint").asText()).get();
        yield "followed";
      }
      default -> throw new IllegalArgumentException("there is no such read");
    };
  }

  static Object verdict(Verdict verdict) throws IOException {
    if (verdict instanceof Verdict.Certified certified) {
      return place(certified.height(), certified.time());
    }
    if (verdict instanceof Verdict.Unknown unknown && unknown.refusal() == null) {
      throw new IOException(unknown.lastFailure());
    }
    return verdict instanceof Verdict.Expired ? "expired" : "refused";
  }

  static List<Long> place(long height, Instant time) {
    return List.of(height, time.toEpochMilli());
  }
}
