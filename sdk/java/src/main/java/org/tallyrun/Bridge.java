package org.tallyrun;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The way to the Rust client, whose side of it is {@code crates/bridge}.
 *
 * <p>A request is answered at once. What comes later is an event, addressed to a numbered listener.
 * One thread collects the events and passes them to others, so a callback that blocks holds up no
 * other. It fails futures itself only if it cannot do that, as when the heap is full.
 */
final class Bridge {
  /** Where listeners run, and with them signers and whatever depends on a future. */
  static final Executor THREADS = Executors.newCachedThreadPool(task -> daemon(task, "tallyrun"));

  private static final AtomicLong LAST_ID = new AtomicLong();
  private static final Map<Long, Listener> LISTENERS = new ConcurrentHashMap<>();

  private record Listener(Consumer<JsonNode> onEvent, Consumer<Throwable> onFailure) {}

  static {
    loadLibrary();
    daemon(Bridge::collectEvents, "tallyrun-events").start();
  }

  private Bridge() {}

  /** A number for an object in Rust, for a listener, or for both. */
  static long newId() {
    return LAST_ID.incrementAndGet();
  }

  static JsonNode request(String name, Object... namesAndValues) {
    byte[] request = Json.bytes(Json.object(name, Json.object(namesAndValues)));
    return unwrap(Json.parse(call(request), 0));
  }

  static void listen(long id, Consumer<JsonNode> onEvent) {
    listen(id, onEvent, Bridge::report);
  }

  /**
   * The same for a listener that somebody waits for.
   *
   * @param onFailure hears of whatever is thrown on an event's way or by {@code onEvent}, even an
   *     {@link OutOfMemoryError}
   */
  static void listen(long id, Consumer<JsonNode> onEvent, Consumer<Throwable> onFailure) {
    LISTENERS.put(id, new Listener(onEvent, onFailure));
  }

  /** Ends the listener and the object of that number. Doing so twice does no harm. */
  static void release(long id) {
    LISTENERS.remove(id);
    request("release", "id", id);
  }

  /** The value of a Rust {@code Result}, or else its error as an exception. */
  static JsonNode unwrap(JsonNode result) {
    if (result.has("Ok")) {
      return result.get("Ok");
    }
    String message = result.at("/Err/message").asText();
    throw switch (result.at("/Err/kind").asText()) {
      case "invalid" -> new IllegalArgumentException(message);
      case "closed" -> new IllegalStateException(message);
      case "disk" -> new UncheckedIOException(new IOException(message));
      case "signer" -> new SignerException(message, null);
      case "refused" -> new RefusedException(message);
      case "turned_back" -> new TurnedBackException(message);
      case "deadline" -> new DeadlineException(message);
      case "deceived" -> new DeceivedException(message);
      case "later_protocol" -> new LaterProtocolException(message);
      default -> new TallyrunException(message, null);
    };
  }

  private static void collectEvents() {
    while (true) {
      try {
        byte[] event = nextEvent();
        Listener listener = LISTENERS.get(ByteBuffer.wrap(event).getLong());
        if (listener != null) {
          THREADS.execute(() -> deliver(event, listener));
        }
      } catch (Throwable failure) {
        failAll(failure);
      }
    }
  }

  private static void deliver(byte[] event, Listener listener) {
    try {
      listener.onEvent().accept(Json.parse(event, Long.BYTES));
    } catch (Throwable failure) {
      listener.onFailure().accept(failure);
    }
  }

  /** An event is lost, and it may have been anybody's. */
  private static void failAll(Throwable failure) {
    while (true) {
      try {
        LISTENERS.values().forEach(listener -> listener.onFailure().accept(failure));
        return;
      } catch (OutOfMemoryError stillFull) {
        Thread.yield();
      }
    }
  }

  private static void report(Throwable failure) {
    System.getLogger("org.tallyrun").log(Level.ERROR, "an event was not handled", failure);
  }

  /** Runs tasks in their order, on at most so many threads, which end when they are idle. */
  static Executor atMost(int threads, String name) {
    var queue = new LinkedBlockingQueue<Runnable>();
    var pool =
        new ThreadPoolExecutor(
            threads, threads, 5, TimeUnit.SECONDS, queue, task -> daemon(task, name));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  private static Thread daemon(Runnable task, String name) {
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    return thread;
  }

  /** From the file that the property {@code tallyrun.library} names, or else from the jar. */
  private static void loadLibrary() {
    String named = System.getProperty("tallyrun.library");
    if (named != null) {
      System.load(Path.of(named).toAbsolutePath().toString());
      return;
    }
    String name = System.mapLibraryName("tallyrun_java");
    String resource = System.getProperty("os.arch") + "/" + name;
    try (InputStream library = Bridge.class.getResourceAsStream(resource)) {
      if (library == null) {
        throw new UnsatisfiedLinkError(
            "this jar has no " + resource + "; build it on this kind of machine");
      }
      // Nobody else can write in a temporary folder, and a loaded library needs no file.
      Path folder = Files.createTempDirectory("tallyrun");
      Path file = folder.resolve(name);
      try {
        Files.copy(library, file);
        System.load(file.toAbsolutePath().toString());
      } finally {
        Files.deleteIfExists(file);
        Files.delete(folder);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot unpack " + name, failure);
    }
  }

  private static native byte[] call(byte[] request);

  private static native byte[] nextEvent();

  /** The JSON of a piece that a follower has given. */
  static native byte[] unpack(byte[] piece);
}
