package io.fabricwise.rules.forwarding;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/** Two lists as one. Few of a trace's lists are ever looked into, so they are not copied. */
public final class Joined<T> extends AbstractList<T> implements RandomAccess {
  private final List<T> first;
  private final List<T> second;

  public Joined(List<T> first, List<T> second) {
    this.first = first;
    this.second = second;
  }

  @Override
  public T get(int index) {
    return index < first.size() ? first.get(index) : second.get(index - first.size());
  }

  @Override
  public int size() {
    return first.size() + second.size();
  }
}
