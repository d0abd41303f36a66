package org.tallyrun;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a signer that hangs from one that has a queue. Nothing shows which keys share a signer, so
 * while slow signatures keep arriving, one more under any key might only lengthen that queue.
 */
final class Pace {
  private static final long SLOW_NANOS = Duration.ofMillis(500).toNanos();
  private static final long LONGEST_GAP_NANOS = Duration.ofSeconds(2).toNanos();

  private volatile long movesUntilNanos = System.nanoTime();

  /** Returns once the signature is done, or seems to hang. */
  void await(CompletableFuture<?> signature) {
    long began = System.nanoTime();
    signature.thenRun(
        () -> {
          long now = System.nanoTime();
          if (now - began >= SLOW_NANOS / 2) {
            movesUntilNanos = now + LONGEST_GAP_NANOS;
          }
        });
    do {
      signature
          .handle((value, failure) -> null)
          .completeOnTimeout(null, SLOW_NANOS, NANOSECONDS)
          .join();
    } while (!signature.isDone() && System.nanoTime() - movesUntilNanos < 0);
  }
}
