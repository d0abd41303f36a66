package org.tallyrun;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Has only so many tasks under way for each key. The others wait in order, without a thread. */
final class Turns<K> {
  private static final class Line {
    final Queue<CompletableFuture<Void>> waiting = new ArrayDeque<>();
    int underWay;
  }

  private final Map<K, Line> lines = new HashMap<>();
  private final int atOnce;
  private final Executor executor;

  Turns(int atOnce, Executor executor) {
    this.atOnce = atOnce;
    this.executor = executor;
  }

  /** The task begins on the executor, and its turn lasts until its future is done. */
  <T> CompletableFuture<T> run(K key, Supplier<CompletableFuture<T>> task) {
    return take(key)
        .thenComposeAsync(turn -> task.get(), executor)
        .whenComplete((value, failure) -> passOn(key));
  }

  private synchronized CompletableFuture<Void> take(K key) {
    Line line = lines.computeIfAbsent(key, same -> new Line());
    var turn = new CompletableFuture<Void>();
    if (line.underWay < atOnce) {
      line.underWay++;
      turn.complete(null);
    } else {
      line.waiting.add(turn);
    }
    return turn;
  }

  private synchronized void passOn(K key) {
    Line line = lines.get(key);
    if (!line.waiting.isEmpty()) {
      line.waiting.remove().complete(null);
    } else if (--line.underWay == 0) {
      lines.remove(key);
    }
  }
}
