package org.tallyrun;

import java.util.AbstractList;
import java.util.List;

/**
 * A list that is one validator's word.
 *
 * @param <T> what is listed
 */
public final class Listed<T> extends AbstractList<T> {
  private final long height;
  private final List<T> items;

  Listed(long height, List<T> items) {
    this.height = height;
    this.items = items;
  }

  /** That of the state from which the list was taken, by the same word. */
  public long height() {
    return height;
  }

  @Override
  public T get(int index) {
    return items.get(index);
  }

  @Override
  public int size() {
    return items.size();
  }
}
