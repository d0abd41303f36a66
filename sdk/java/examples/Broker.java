import java.math.BigDecimal;
import java.nio.file.*;
import java.sql.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.CompletionException;
import org.tallyrun.*;

/**
 * Member 7's day, which can be killed at any point and run again. For each sale it sends its own
 * side and charges the client a fee. At the close it cancels what nobody has matched, and checks
 * the books that {@code tallyrun export --member 7} keeps against the ledger.
 *
 * <p>Arguments: the file of sales, the validator next to us, and the JDBC URL of the books. A line
 * of the file has the reference, trade id, counterparty, account, security, quantity, cash and
 * validity, as in {@code ORD-1,XNYS-88213,8,107,S108,10,523.00,2027-01-05T21:00:00Z}. PostgreSQL's
 * JDBC driver must be on the class path.
 */
public class Broker {
  static final PartyId US = new PartyId(7);
  static final AccountId FEES = new AccountId(207);
  static final Duration GRACE = Duration.ofSeconds(2), PATIENCE = Duration.ofMinutes(1);

  record Sale(String reference, Instruction instruction) {}

  public static void main(String[] args) throws Exception {
    Network network = Network.read(Path.of("devnet"));
    List<String> lines = Files.readAllLines(Path.of(args[0]));
    Path module = Path.of(System.getenv("HSM_MODULE"));
    char[] pin = System.getenv("HSM_PIN").toCharArray();

    try (Pkcs11Signer hsm = Pkcs11Signer.open(module, "broker", "settlement", pin);
        Client client =
            Client.builder(network)
                .home(Integer.parseInt(args[1]))
                .onForgery(forgery -> System.out.println("rejected " + forgery))
                .build();
        Outbox outbox = Outbox.open(Path.of("outbox"), client);
        Connection books = DriverManager.getConnection(args[2])) {
      Map<String, Asset> assets = client.assets().join();
      List<Sale> sales = lines.stream().map(line -> parse(assets, network.cash(), line)).toList();
      Map<Sale, String> statuses = new LinkedHashMap<>();
      for (Sale sale : sales) {
        Instruction ours = sale.instruction();
        Amount dollar = network.cash().amount("1.00");
        var fee = new Transaction.Transfer(ours.account(), FEES, AssetId.CASH, dollar);
        Verdict.Certified result = send(outbox, hsm, sale.reference(), ours, fee);
        Outcome outcome = result.outcomes().get(0);
        System.out.println("instructed " + sale.reference() + ": " + outcome);
        statuses.put(sale, outcome.name());
      }
      statuses.replaceAll(
          (sale, status) -> status.equals("PENDING") ? close(client, outbox, hsm, sale) : status);
      statuses.forEach((sale, end) -> System.out.println("ended " + sale.reference() + ": " + end));
      reconcile(client, books, statuses);
    }
  }

  static Sale parse(Map<String, Asset> assets, Asset cash, String line) {
    String[] field = line.split(",");
    Asset security = Objects.requireNonNull(assets.get(field[4]), "no asset is " + field[4]);
    return new Sale(
        field[0],
        Instruction.deliver(US, AccountId.parse(field[3]))
            .trade(PartyId.parse(field[2]), field[1])
            .security(security.id(), security.amount(field[5]))
            .cash(cash.amount(field[6]))
            .validUntil(Instant.parse(field[7]))
            .hold()
            .build());
  }

  /** Sends transactions under one reference, once, and returns their result. */
  static Verdict.Certified send(
      Outbox outbox, Signer key, String reference, Transaction... transactions) {
    var entries = Arrays.stream(transactions).map(it -> it.withReference(reference)).toList();
    while (true) {
      Verdict verdict = outbox.send(reference, entries, key).join();
      if (verdict instanceof Verdict.Certified certified) {
        return certified;
      } else if (verdict instanceof Verdict.Unknown unknown && unknown.refusal() != null) {
        // It may settle all the same. The outbox sees to that when the day is run again.
        throw new IllegalStateException("put this right and run the day again: " + unknown);
      }
    }
  }

  /** The other side may come just before our cancellation, so only the ending tells who won. */
  static String close(Client client, Outbox outbox, Signer key, Sale sale) {
    try {
      return client.ending(sale.instruction(), GRACE).join().kind().name();
    } catch (CompletionException failure) {
      if (!(failure.getCause() instanceof DeadlineException)) {
        throw failure;
      }
      send(outbox, key, sale.reference() + "/CANCEL", sale.instruction().cancellation());
      return client.ending(sale.instruction(), PATIENCE).join().kind().name();
    }
  }

  static void reconcile(Client client, Connection books, Map<Sale, String> statuses)
      throws Exception {
    Set<AccountId> ids = new HashSet<>(Set.of(FEES));
    statuses.keySet().forEach(sale -> ids.add(sale.instruction().account()));
    List<Account> accounts = ids.stream().map(id -> client.account(id).join().get()).toList();
    long verified = client.minHeight();
    while (query(books, "SELECT height >= ? FROM progress", verified).contains(false)) {
      Thread.sleep(100);
    }

    // Anybody may use the same references, so each query also names us or our client's account.
    String status = "SELECT upper(status) FROM instructions WHERE member = ? AND reference = ?";
    String fees =
        "SELECT amount FROM postings WHERE account = ? AND counterparty = ? AND reference = ?";
    for (var sale : statuses.entrySet()) {
      String reference = sale.getKey().reference();
      expect(List.of(sale.getValue()), query(books, status, US.value(), reference));
      long payer = sale.getKey().instruction().account().value();
      expect(List.of(new BigDecimal(100)), query(books, fees, FEES.value(), payer, reference));
    }
    // The books may be further on than the certified read, so later postings are taken off again.
    String balances =
        """
        SELECT asset || '=' || sum(amount) FROM (
            SELECT account, asset, amount FROM balances UNION ALL
            SELECT account, asset, -amount FROM postings WHERE height > ?) AS parts
        WHERE account = ? GROUP BY asset HAVING sum(amount) > 0 ORDER BY asset""";
    for (Account account : accounts) {
      var certified = account.holdings().entrySet().stream().map(Object::toString).toList();
      expect(certified, query(books, balances, account.height(), account.id().value()));
    }
    System.out.println("reconciled " + statuses.size() + " sales and " + ids.size() + " accounts");
  }

  static List<Object> query(Connection books, String sql, Object... values) throws SQLException {
    try (PreparedStatement statement = books.prepareStatement(sql)) {
      for (int at = 0; at < values.length; at++) {
        statement.setObject(at + 1, values[at]);
      }
      List<Object> column = new ArrayList<>();
      for (ResultSet rows = statement.executeQuery(); rows.next(); ) {
        column.add(rows.getObject(1));
      }
      return column;
    }
  }

  static void expect(List<?> ledger, List<?> books) {
    if (!ledger.equals(books)) {
      throw new IllegalStateException("the ledger has " + ledger + ", but the books " + books);
    }
  }
}
