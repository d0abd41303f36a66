package org.tallyrun;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Ties each of a client's tasks in Rust to a future, so that the end of either ends the other. */
final class Operations {
  private final long client;
  private final Set<CompletableFuture<?>> running = ConcurrentHashMap.newKeySet();

  Operations(long client) {
    this.client = client;
  }

  /**
   * Starts an operation. Every failure arrives through the future.
   *
   * @param signers those that the operation names, which are released when it ends
   */
  <T> CompletableFuture<T> start(
      JsonNode operation, Duration within, List<LentSigner> signers, Function<JsonNode, T> read) {
    long id = Bridge.newId();
    CompletableFuture<T> future = new CompletableFuture<>();
    running.add(future);
    Bridge.listen(
        id,
        result -> {
          try {
            future.complete(read.apply(Bridge.unwrap(result)));
          } catch (SignerException failure) {
            var causes = signers.stream().map(LentSigner::lastFailure).filter(Objects::nonNull);
            future.completeExceptionally(
                new SignerException(failure.getMessage(), causes.findFirst().orElse(null)));
          }
        },
        future::completeExceptionally);
    try {
      long milliseconds = Math.max(0, within.toMillis());
      Bridge.request(
          "start", "id", id, "client", client, "within_ms", milliseconds, "operation", operation);
    } catch (Throwable failure) {
      future.completeExceptionally(failure);
    }
    // Only after the start, or a quick task could be released before Rust has recorded it.
    future.whenComplete(
        (value, failure) -> {
          running.remove(future);
          Bridge.release(id);
          signers.forEach(LentSigner::release);
        });
    return future;
  }

  /** Fails all that are running. Once the client is released, no more can start. */
  void failAll() {
    var closed = new IllegalStateException("the client has been closed");
    running.forEach(future -> future.completeExceptionally(closed));
  }
}
