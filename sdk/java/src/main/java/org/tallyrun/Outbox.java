package org.tallyrun;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;

/**
 * Sends each piece of business at most once, however often the program crashes and asks again.
 *
 * <p>The caller names each piece, as by its own order number. Its envelope is synced to a file of
 * that name before it leaves, and from then on the same name sends the same envelope. The entries
 * are signed a second time only when that envelope is proven to have expired. The folder also keeps
 * the ends of epochs that the client has verified, so that retired keys cannot give that proof,
 * and the height of each result, so that no read after a restart is older.
 *
 * <p><b>The folder is what makes this so.</b> Keep it on a disk that survives the program, and
 * delete a file only when its name will never be sent again.
 */
public final class Outbox implements AutoCloseable {
  /** Opening the lock's file a second time in one process, and closing it, would drop the lock. */
  private static final Set<Path> OPEN_FOLDERS = ConcurrentHashMap.newKeySet();

  /** Each envelope that is being signed takes a thread here, and another for its signer. */
  private static final int SIGNED_AT_ONCE = 32;

  /** After so long a signature leaves its thread here to envelopes under other keys. */
  private static final long SLOW_SIGNATURE_MS = 500;

  private final Executor signing = Bridge.atMost(SIGNED_AT_ONCE, "tallyrun-outbox-signing");
  private final Turns<List<PublicKey>> turns = new Turns<>(SIGNED_AT_ONCE, signing);

  /** For the other steps that wait for the disk. No code of the caller's runs on it. */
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

  /** The latest call for each name that is under way. A further one waits for it. */
  private final Map<String, CompletableFuture<Verdict>> underWay = new ConcurrentHashMap<>();

  private volatile boolean closed;

  private Outbox(Path folder, Client client, FileChannel lock) throws IOException {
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
  }

  /**
   * Opens the folder, or makes it in one that exists, and gives the client the ends of epochs that
   * are kept there. Call {@link Client#trust} afterwards, so that it can replace those too.
   *
   * @throws IOException also if another outbox has it open, in this process or in another
   */
  public static Outbox open(Path path, Client client) throws IOException {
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
      return new Outbox(folder, client, lock);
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
   * @return {@link Verdict.Certified} is final. After any other verdict, or a failure, call this
   *     again. It fails with an {@link IllegalArgumentException} if the name was used for other
   *     entries or in another network, and with an {@link UncheckedIOException} if the folder
   *     cannot be used.
   */
  public CompletableFuture<Verdict> send(String name, List<Entry> entries, Signer... signers) {
    Path file = folder.resolve(URLEncoder.encode(name, UTF_8) + ".envelope");
    Job job = new Job(file, List.copyOf(entries), signers.clone());
    CompletableFuture<Verdict> sending =
        underWay.compute(
            name,
            (same, earlier) ->
                (earlier == null ? CompletableFuture.completedFuture(null) : earlier)
                    .handle((verdict, failure) -> job)
                    .thenComposeAsync(this::run, files)
                    .thenApplyAsync(this::remembered, files));
    sending.whenComplete((verdict, failure) -> underWay.remove(name, sending));
    return sending.whenCompleteAsync((verdict, failure) -> {}, callbacks);
  }

  /**
   * Lets go of the folder. Calls in progress save, and so send, nothing new. They fail with an
   * {@link IllegalStateException}, since their results could no longer be remembered.
   */
  @Override
  public synchronized void close() throws IOException {
    if (!closed) {
      closed = true;
      Bridge.release(memory);
      lock.close();
      OPEN_FOLDERS.remove(folder);
    }
  }

  private record Job(Path file, List<Entry> entries, Signer[] signers) {}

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

  private CompletableFuture<Verdict> run(Job job) {
    Envelope saved;
    try {
      saved = Envelope.parse(Files.readAllBytes(job.file));
      // An earlier call may have renamed the file and then failed, or crashed, before this step.
      sync(folder);
    } catch (NoSuchFileException neverSent) {
      return signAndSend(job);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    if (!saved.network().equals(client.network)) {
      throw new IllegalArgumentException(
          job.file + " is for another network, where it may have settled: " + saved.network());
    }
    if (!saved.hasEntries(job.entries)) {
      throw new IllegalArgumentException(job.file + " holds other entries than these");
    }
    return client
        .submit(saved)
        .thenCompose(
            verdict ->
                verdict instanceof Verdict.Expired
                    ? signAndSend(job)
                    : CompletableFuture.completedFuture(verdict));
  }

  private CompletableFuture<Verdict> signAndSend(Job job) {
    return CompletableFuture.supplyAsync(
            () -> Arrays.stream(job.signers).map(Signer::publicKey).toList(), signing)
        .thenCompose(keys -> turns.run(keys, () -> signAndSave(job)))
        .thenCompose(client::submit);
  }

  private CompletableFuture<Envelope> signAndSave(Job job) {
    requireOpen();
    CompletableFuture<Envelope> signed = client.sign(job.entries, job.signers);
    signed
        .handle((envelope, failure) -> null)
        .completeOnTimeout(null, SLOW_SIGNATURE_MS, MILLISECONDS)
        .join();
    // A late one is saved by the thread that brings it, or it would age behind those yet unsigned.
    return signed.thenApply(
        envelope -> {
          save(job.file, remembered(envelope));
          return envelope;
        });
  }

  /** Afterwards the file holds the whole of this envelope; after a failure, nothing has left. */
  private synchronized void save(Path file, Envelope envelope) {
    requireOpen();
    try {
      Path partial = Files.write(folder.resolve("partial"), envelope.bytes());
      sync(partial);
      Files.move(partial, file, ATOMIC_MOVE);
      sync(folder);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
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
