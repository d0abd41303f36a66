package org.tallyrun;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;

/**
 * Sends each piece of business at most once, however often the program crashes and asks again.
 *
 * <p>The caller names each piece, as by its own order number. With a series, the ledger knows which
 * names have run, so the folder may be lost, old or copied. Calls then run in their order, and many
 * share an envelope.
 *
 * <p>Without one, each name has a file with its envelope, which is signed a second time only when
 * it is proven to have expired. <b>The folder is then all that prevents a second payment.</b> Keep
 * it on a disk that survives the program, and delete a file only when its name will never be sent
 * again.
 *
 * <p>The folder also keeps the ends of epochs that the client has verified, and the height of each
 * result, so that no read after a restart is older.
 */
public final class Outbox implements AutoCloseable {
  /** Opening the lock's file a second time in one process, and closing it, would drop the lock. */
  private static final Set<Path> OPEN_FOLDERS = ConcurrentHashMap.newKeySet();

  /** For the steps that wait for the disk. No code of the caller's runs on it. */
  private final Executor files = Bridge.atMost(1, "tallyrun-outbox-files");

  private static final int CALLBACKS_AT_ONCE = 64;

  /** This kind of pool replaces a thread that waits for a future, which may be one of its own. */
  private final Executor callbacks =
      new ForkJoinPool(CALLBACKS_AT_ONCE, pool -> new ForkJoinWorkerThread(pool) {}, null, true);

  private final Path folder;
  private final Client client;
  private final FileChannel lock;

  /** The number by which Rust knows the file of the client's memory. */
  private final long memory = Bridge.newId();

  private final long id = Bridge.newId();
  private final boolean hasSeries;

  /** A call that has timed out is still signed, so a series keeps its signers until it closes. */
  private final Map<PublicKey, LentSigner> kept = new ConcurrentHashMap<>();

  /** The calls of one envelope are answered together, and share its proof. */
  private volatile Map.Entry<String, String> lastProof = Map.entry("", "");

  private volatile boolean closed;

  /**
   * How long a call may wait unsigned while the network has no room, before it fails with a {@link
   * TurnedBackException}. Later calls are still sent. Null is for ever.
   *
   * @param inOverload in an overload that lasts, what could not be signed within this is turned
   *     back at once, and chosen so that both sides of a trade choose alike
   */
  public record Patience(Duration longest, Duration inOverload) {
    public static final Patience UNLIMITED = new Patience(null, null);

    public Patience {
      if (longest != null && longest.isNegative() || inOverload != null && inOverload.isNegative()) {
        throw new IllegalArgumentException("a patience cannot be negative");
      }
    }

    private JsonNode write() {
      return Json.object()
          .put("longest_ms", longest == null ? null : (Long) longest.toMillis())
          .put("in_overload_ms", inOverload == null ? null : (Long) inOverload.toMillis());
    }
  }

  private Outbox(
      Path folder,
      Client client,
      FileChannel lock,
      JsonNode series,
      Patience patience,
      Signer... signers)
      throws IOException {
    this.hasSeries = series != null;
    this.folder = folder;
    this.client = client;
    this.lock = lock;
    String file = folder.resolve(client.network + ".memory").toString();
    JsonNode failure =
        Bridge.request("open_memory_file", "id", memory, "client", client.id, "path", file);
    if (!failure.isNull()) {
      Bridge.release(memory);
      throw new IOException("cannot use " + file + ": " + failure.asText());
    }
    ObjectNode opening = Json.object("id", id, "folder", folder.toString(), "memory", memory);
    opening.set("series", series);
    opening.set("patience", patience.write());
    opening.putArray("signers").addAll(lend(keep(signers)));
    JsonNode operation = Json.object("open_outbox", opening);
    try {
      client.operations.start(operation, client.timeout, List.of(), opened -> opened).join();
    } catch (CompletionException refusal) {
      release();
      throw new IOException(refusal.getCause().getMessage(), refusal.getCause());
    }
  }

  /**
   * Opens the folder for this party's series, which needs protocol 3, and fetches the turns that
   * the folder lacks. Names that were sent from this folder without a series stay sent, as long as
   * their files are kept.
   *
   * @param signers they sign every envelope, and the party's key must be among them
   * @throws IOException also if validators cannot be reached, or have pruned those turns
   */
  public static Outbox open(
      Path path, Client client, PartyId party, String series, Signer... signers)
      throws IOException {
    return open(path, client, party, series, Patience.UNLIMITED, signers);
  }

  /** The same for a caller that would rather hear of an overload than wait it out. */
  public static Outbox open(
      Path path, Client client, PartyId party, String series, Patience patience, Signer... signers)
      throws IOException {
    return open(path, client, Json.object("party", party, "name", series), patience, signers);
  }

  /**
   * Opens the folder, or makes it in one that exists, and gives the client the ends of epochs that
   * are kept there. Call {@link Client#trust} afterwards, so that it can replace those too.
   *
   * @throws IOException also if another outbox has it open, in this process or in another
   */
  public static Outbox open(Path path, Client client) throws IOException {
    return open(path, client, (JsonNode) null, Patience.UNLIMITED);
  }

  private static Outbox open(
      Path path, Client client, JsonNode series, Patience patience, Signer... signers)
      throws IOException {
    if (!Files.isDirectory(path)) {
      Files.createDirectory(path);
    }
    Path folder = path.toRealPath();
    sync(folder.getParent());
    if (!OPEN_FOLDERS.add(folder)) {
      throw new IOException("this process has " + folder + " open already");
    }
    FileChannel lock = null;
    try {
      lock = FileChannel.open(folder.resolve("lock"), CREATE, WRITE);
      if (lock.tryLock() == null) {
        throw new IOException("another process is using " + folder);
      }
      return new Outbox(folder, client, lock, series, patience, signers);
    } catch (IOException | RuntimeException failure) {
      if (lock != null) {
        lock.close();
      }
      OPEN_FOLDERS.remove(folder);
      throw failure;
    }
  }

  /**
   * Sends these entries, unless they were sent under this name before, and finds out what became of
   * them. Cancelling the future does not stop that. Its callbacks may block. Up to 64 of an
   * outbox's run at once, besides those that wait for another future.
   *
   * @param signers with a series, those that sign besides the outbox's own
   * @return {@link Verdict.Certified} is final, and has the outcomes of these entries alone.
   *     After any other verdict, or a failure, call this
   *     again. It fails with an {@link IllegalArgumentException} if the name was used for other
   *     entries or in another network, and with an {@link UncheckedIOException} if the folder
   *     cannot be used.
   */
  public CompletableFuture<Verdict> send(String name, List<Entry> entries, Signer... signers) {
    Path file = folder.resolve(URLEncoder.encode(name, UTF_8) + ".envelope");
    List<LentSigner> lent =
        hasSeries ? keep(signers) : Arrays.stream(signers).map(LentSigner::new).toList();
    long proof = Bridge.newId();
    ObjectNode call = Json.object("outbox", id, "key", name, "entries", entries, "proof", proof);
    call.put("file", file.toString()).putArray("signers").addAll(lend(lent));
    return client
        .operations
        .start(
            Json.object("send", call),
            client.timeout,
            hasSeries ? List.of() : lent,
            verdict -> Client.verdict(withProof(verdict, proof)))
        .whenComplete((verdict, failure) -> Bridge.release(proof))
        .thenApplyAsync(this::remembered, files)
        .whenCompleteAsync((verdict, failure) -> {}, callbacks);
  }

  /**
   * Lets go of the folder. Calls in progress save, and so send, nothing new. They fail with an
   * {@link IllegalStateException}, since their results could no longer be remembered.
   */
  @Override
  public synchronized void close() throws IOException {
    if (!closed) {
      closed = true;
      release();
      lock.close();
      OPEN_FOLDERS.remove(folder);
    }
  }

  private void release() {
    Bridge.request("close_outbox", "id", id);
    Bridge.release(memory);
    kept.values().forEach(LentSigner::release);
  }

  private List<LentSigner> keep(Signer... signers) {
    return Arrays.stream(signers)
        .map(
            signer ->
                kept.computeIfAbsent(signer.publicKey(), key -> new LentSigner(signer))
                    .through(signer))
        .toList();
  }

  private static List<JsonNode> lend(List<LentSigner> signers) {
    return signers.stream().map(LentSigner::lend).toList();
  }

  private JsonNode withProof(JsonNode verdict, long proof) {
    if (verdict.get("certified") instanceof ObjectNode result && !result.has("proof")) {
      String envelope = result.get("envelope").asText();
      Map.Entry<String, String> last = lastProof;
      if (!last.getKey().equals(envelope)) {
        last = Map.entry(envelope, Bridge.request("proof_of_receipt", "id", proof).asText());
        lastProof = last;
      }
      result.put("proof", last.getValue());
    }
    return verdict;
  }

  /** Saves the height, and any end that Rust could not save at once. */
  private <T> T remembered(T value) {
    JsonNode failure = Bridge.request("save_memory_file", "id", memory);
    // Only afterwards, because Rust saves nothing to a file that has been released.
    requireOpen();
    if (!failure.isNull()) {
      throw new UncheckedIOException(
          new IOException("cannot save the epochs in " + folder + ": " + failure.asText()));
    }
    return value;
  }

  private void requireOpen() {
    if (closed) {
      throw new IllegalStateException("the outbox has been closed");
    }
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
