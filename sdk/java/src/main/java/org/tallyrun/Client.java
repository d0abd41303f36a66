package org.tallyrun;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One party's view of a network. It goes to another validator when one fails, stalls or lies, and
 * returns nothing that it has not verified against the genesis, except where a method says so.
 *
 * <p>Share one client between all your threads. Its futures complete on the SDK's own threads,
 * where a callback may block. Cancelling a future, or closing the client, stops the work, but does
 * not take back an envelope that has left.
 */
public final class Client implements AutoCloseable {
  final long id = Bridge.newId();
  final Operations operations = new Operations(id);
  final Duration timeout;
  private final LentSigner reader;

  /** The {@link Network#id}. */
  final String network;

  private Client(Builder builder) {
    network = builder.network;
    timeout = builder.timeout;
    reader = builder.reader == null ? null : new LentSigner(builder.reader);
    Consumer<Forgery> onForgery = builder.onForgery;
    Bridge.listen(id, event -> onForgery.accept(Json.read(event, Forgery.class)));
    try {
      ObjectNode settings = builder.settings.deepCopy().put("forgeries", id);
      settings.set("reader", reader == null ? null : reader.lend());
      Bridge.request("open_client", "id", id, "settings", settings);
    } catch (RuntimeException failure) {
      close();
      throw failure;
    }
  }

  /** Begins a client of this network. */
  public static Builder builder(Network network) {
    return new Builder(network);
  }

  /**
   * Makes a new envelope, and sends nothing. An envelope costs far more than a transaction in it,
   * so under load put what you gather in some 25 ms into one.
   *
   * @param signers the first of them pays for the envelope out of its quota of bytes
   * @return fails with a {@link SignerException}, or with an {@link IllegalArgumentException} if
   *     the entries make no sense, or have a linked group that could settle by half
   */
  public CompletableFuture<Envelope> sign(List<Entry> entries, Signer... signers) {
    ObjectNode arguments = Json.object("entries", entries);
    List<LentSigner> lent = Arrays.stream(signers).map(LentSigner::new).toList();
    arguments.putArray("signers").addAll(lent.stream().map(LentSigner::lend).toList());
    return operations.start(Json.object("sign", arguments), timeout, lent, Envelope::new);
  }

  /** Proves that a signer holds its key, without which the ledger accepts no key. */
  public CompletableFuture<ProvenKey> prove(Signer signer, KeyUse use) {
    JsonNode usage = Json.writeVariant(use);
    LentSigner lent = new LentSigner(signer);
    JsonNode operation = Json.object("prove", Json.object("usage", usage, "signer", lent.lend()));
    return operations.start(
        operation, timeout, List.of(lent), it -> Json.read(it, ProvenKey.class));
  }

  /**
   * Sends the envelope to as many validators as it takes, until its fate is known or the {@link
   * Builder#timeout} is up. It is safe to call any number of times with one envelope.
   */
  public CompletableFuture<Verdict> submit(Envelope envelope) {
    return submit(envelope, timeout);
  }

  /** The same with a time limit of its own. */
  public CompletableFuture<Verdict> submit(Envelope envelope, Duration within) {
    return ask("submit", within, Client::verdict, "envelope", envelope.hex());
  }

  /** Finds out what became of an envelope, without sending it. */
  public CompletableFuture<Verdict> lookup(Envelope envelope) {
    return ask("lookup", timeout, Client::verdict, "envelope", envelope.hex());
  }

  /** The same by id alone. It takes the envelope itself to prove an expiry, so this finds none. */
  public CompletableFuture<Verdict> lookup(EnvelopeId envelope) {
    return ask("lookup_id", timeout, Client::verdict, "id", envelope);
  }

  /**
   * Reads an account, at or above {@link #minHeight}, so that it shows all that this client has
   * seen happen.
   *
   * @return empty if it is proven not to exist; fails with a {@link DeadlineException} or a {@link
   *     RefusedException}
   */
  public CompletableFuture<Optional<Account>> account(AccountId account) {
    return ask("account", timeout, Account::read, "id", account);
  }

  /** Reads how far a party's series has got, as fresh as an account. */
  public CompletableFuture<Series> series(PartyId party, String name) {
    return ask(
        "series", timeout, json -> Json.read(json, Series.class), "party", party, "name", name);
  }

  /**
   * Reads what became of the group that used the id of a {@link Transaction.Once}.
   *
   * @return empty if the ledger is proven to have no such id. After its date it may be forgotten.
   */
  public CompletableFuture<Optional<UsedId>> usedId(PartyId party, String id) {
    return ask("used_id", timeout, UsedId::read, "party", party, "id", id);
  }

  /**
   * Waits for the end of an instruction that the ledger has kept, also if that was long ago. To
   * watch many, follow the member's {@link #notices}.
   *
   * @return fails with a {@link DeadlineException} if it is still pending, as far as is known
   */
  public CompletableFuture<Ending> ending(Instruction instruction, Duration within) {
    return ask("ending", within, Ending::read, "instruction", instruction);
  }

  /** The same for a dated instruction. */
  public CompletableFuture<Event.InstructionEnded> ending(
      Transaction.InstructDated instruction, Duration within) {
    return ask("dated_end", within, event(Event.InstructionEnded.class), "instruction", instruction);
  }

  /** Waits for the member's proof that the obligation has settled in full, or ended otherwise. */
  public CompletableFuture<Event.ObligationChanged> ending(
      ObligationId obligation, PartyId member, Duration within) {
    var read = event(Event.ObligationChanged.class);
    return ask("obligation_end", within, read, "obligation", obligation, "member", member);
  }

  /**
   * All assets by their symbols, also those that were created after the genesis. The list is
   * verified, and is as fresh as an account.
   */
  public CompletableFuture<Map<String, Asset>> assets() {
    return ask("assets", timeout, Asset::bySymbol);
  }

  /** The member's own pending instructions. This is one validator's word, and is not verified. */
  public CompletableFuture<Listed<PendingInstruction>> pendingOf(PartyId member) {
    return pending("instructions", member, "own", PendingInstruction[].class);
  }

  /** The pending instructions of others that wait for this member. They are not verified either. */
  public CompletableFuture<Listed<PendingInstruction>> pendingFor(PartyId member) {
    return pending("instructions", member, "others", PendingInstruction[].class);
  }

  /** As {@link #pendingOf}, which leaves out the dated ones. */
  public CompletableFuture<Listed<PendingSide>> sidesOf(PartyId member) {
    return pending("pending_sides", member, "own", PendingSide[].class);
  }

  /** As {@link #pendingFor}, which leaves out the dated ones. */
  public CompletableFuture<Listed<PendingSide>> sidesFor(PartyId member) {
    return pending("pending_sides", member, "others", PendingSide[].class);
  }

  /**
   * Up to 1,000 of the member's obligations that have not ended, on one validator's word.
   *
   * @param after null, or the place of the last one on the page before
   */
  public CompletableFuture<Listed<ListedObligation>> obligations(
      PartyId member, ListedObligation.Place after) {
    var read = listed(ListedObligation[].class);
    return ask("obligations", timeout, read, "member", member, "after", after);
  }

  /** The line with its cover and pledges, or proof that there is none. */
  public CompletableFuture<CreditLine.Certified> line(PartyId creditor, PartyId debtor) {
    Function<JsonNode, CreditLine.Certified> read =
        json -> Json.read(json, CreditLine.Certified.class);
    return ask("line", timeout, read, "creditor", creditor, "debtor", debtor);
  }

  /** The member's prices with proof, and the number of its last update. */
  public CompletableFuture<PriceList> prices(PartyId member) {
    return ask("prices", timeout, json -> Json.read(json, PriceList.class), "member", member);
  }

  /** The lines that the member gives or has, or with null all lines, on one validator's word. */
  public CompletableFuture<Listed<CreditLine>> lines(PartyId member) {
    return ask("lines", timeout, listed(CreditLine[].class), "member", member);
  }

  /**
   * Follows all of a member's endings and events.
   *
   * @param from 0, or one more than the {@link Notice#number} that was last dealt with
   */
  public Follower<Notice> notices(PartyId member, long from) {
    long follower = Bridge.newId();
    Bridge.request("follow_notices", "id", follower, "client", id, "member", member, "from", from);
    return follower(follower, it -> Json.read(it, Notice.class));
  }

  /**
   * Follows the chain.
   *
   * @param from 1, or one more than the {@link Block#height} that was last dealt with
   */
  public Follower<Block> blocks(long from) {
    return blocks(from, Function.identity());
  }

  /** The same with a further step on each block's way, by which a test can make that way fail. */
  <T> Follower<T> blocks(long from, Function<Block, T> step) {
    long follower = Bridge.newId();
    Bridge.request("follow_blocks", "id", follower, "client", id, "from", from);
    return follower(follower, it -> step.apply(Block.read(it, follower)));
  }

  /** The highest height that this client has verified. No read is answered from below it. */
  public long minHeight() {
    return Bridge.request("min_height", "client", id).asLong();
  }

  /**
   * The ends of epochs that this client has verified, and its {@link #minHeight}. Save it, and give
   * it to {@link Builder#memory} at the next start: a client that has forgotten an end would
   * believe the validators whom it retired.
   */
  public byte[] memory() {
    return HexFormat.of().parseHex(Bridge.request("memory", "client", id).asText());
  }

  /**
   * Follows the changes of the committee as far as this checkpoint, and along no other way. Whoever
   * has the keys of a quorum of long ago can invent all changes since, so a new client of an old
   * network should call this before anything else. A {@link #memory} that does not lead through
   * this checkpoint is replaced.
   *
   * @param checkpoint in hexadecimal, as {@code tallyrun epoch} prints it for somebody you trust
   * @return fails with a {@link DeadlineException} if no validator shows a way there
   */
  public CompletableFuture<Void> trust(String checkpoint) {
    return ask("trust", timeout, nothing -> null, "checkpoint", checkpoint);
  }

  /** Hangs up. Calls in progress fail with an {@link IllegalStateException}. */
  @Override
  public void close() {
    Bridge.release(id);
    operations.failAll();
    if (reader != null) {
      reader.release();
    }
  }

  private <T> CompletableFuture<T> ask(
      String name, Duration within, Function<JsonNode, T> read, Object... namesAndValues) {
    return operations.start(
        Json.object(name, Json.object(namesAndValues)), within, List.of(), read);
  }

  private <T> Follower<T> follower(long follower, Function<JsonNode, T> read) {
    return new Follower<>(
        (nth, within) -> ask("item", within, read, "follower", follower, "nth", nth),
        () -> Bridge.release(follower));
  }

  static Verdict verdict(JsonNode json) {
    return Json.readVariant(json, Verdict.class).orElseThrow();
  }

  private <T> CompletableFuture<Listed<T>> pending(
      String name, PartyId member, String whose, Class<T[]> type) {
    return ask(name, timeout, listed(type), "member", member, "whose", whose);
  }

  private static <T> Function<JsonNode, Listed<T>> listed(Class<T[]> type) {
    return it -> new Listed<>(it.get("height").asLong(), List.of(Json.read(it.get("list"), type)));
  }

  private static <T extends Event> Function<JsonNode, T> event(Class<T> kind) {
    return json -> kind.cast(Json.read(json, Event.class));
  }

  /** A client's settings. None has to be given. */
  public static final class Builder {
    /** Those that go to Rust. */
    private final ObjectNode settings;

    private final String network;

    private Duration timeout = Duration.ofSeconds(30);
    private Signer reader;
    private Consumer<Forgery> onForgery =
        forgery -> System.getLogger("org.tallyrun").log(Level.WARNING, "rejected " + forgery);

    private Builder(Network network) {
      this.network = network.id();
      settings =
          Json.object(
              "genesis", network.genesis(), "urls", network.validators(), "gone", network.gone());
      home(0);
    }

    /** The validator to use whenever it works, by its place among {@link Network#validators}. */
    public Builder home(int validator) {
      settings.put("home", validator);
      return this;
    }

    /** How long a call waits for validators, unless it has a limit of its own. By default 30 s. */
    public Builder timeout(Duration timeout) {
      this.timeout = Objects.requireNonNull(timeout);
      return this;
    }

    /** How long after signing an envelope expires, if the network allows. By default a minute. */
    public Builder lifetime(Duration lifetime) {
      settings.put("lifetime_ms", lifetime.toMillis());
      return this;
    }

    /**
     * How long to go on offering an envelope that nobody has taken, for a caller that would rather
     * hear of an overload than wait it out. By default for as long as the call may last.
     */
    public Builder patience(Duration patience) {
      settings.put("patience_ms", patience.toMillis());
      return this;
    }

    /**
     * How old a state an account may be read from, by this machine's clock. A proof shows only that
     * a balance was once true. By default a minute.
     */
    public Builder maxAge(Duration maxAge) {
      settings.put("max_age_ms", maxAge.toMillis());
      return this;
    }

    /** A PEM file of the authorities to trust for {@code https}, in place of the system's. */
    public Builder authorities(Path pem) {
      settings.put("authorities", pem.toString());
      return this;
    }

    /**
     * An admitted key, which signs passes. Some validators answer no reads without one, and all
     * charge envelopes that come without one to a credit that a liar's copies can use up.
     */
    public Builder reader(Signer signer) {
      this.reader = signer;
      return this;
    }

    /** Carries {@link Client#memory} over from an earlier run. Its epochs are verified again. */
    public Builder memory(byte[] saved) {
      settings.put("memory", HexFormat.of().formatHex(saved));
      return this;
    }

    /**
     * Hears of each false answer. By default it is a warning of the logger {@code org.tallyrun}.
     */
    public Builder onForgery(Consumer<Forgery> listener) {
      this.onForgery = Objects.requireNonNull(listener);
      return this;
    }

    /**
     * Checks the genesis, and connects to nobody yet.
     *
     * @throws IllegalArgumentException if the genesis, a URL or a setting is unusable
     */
    public Client build() {
      return new Client(this);
    }
  }
}
