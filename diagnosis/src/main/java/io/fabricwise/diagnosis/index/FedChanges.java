package io.fabricwise.diagnosis.index;

import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * One incarnation's changes as a feed tells of them: in order, and with no rule, causes or source.
 * A record is built only when it is asked for, which the index does not do for a shared route. Not
 * thread-safe.
 */
public final class FedChanges extends AbstractList<StateRecord> {
  private static final Op[] OPS = Op.values();

  final String device;
  final long incarnation;

  /** Each change's seq, time and op. */
  private long[] numbers;

  private FedTuple[] tuples;
  private int size;

  public FedChanges(String device, long incarnation, int expected) {
    this.device = device;
    this.incarnation = incarnation;
    numbers = new long[3 * expected];
    tuples = new FedTuple[expected];
  }

  public void append(long seq, long time, Op op, FedTuple tuple) {
    if (size == tuples.length) {
      tuples = Arrays.copyOf(tuples, 2 * size + 1);
      numbers = Arrays.copyOf(numbers, 3 * tuples.length);
    }
    numbers[3 * size] = seq;
    numbers[3 * size + 1] = time;
    numbers[3 * size + 2] = op.ordinal();
    tuples[size++] = tuple;
  }

  long seq(int index) {
    return numbers[3 * index];
  }

  long time(int index) {
    return numbers[3 * index + 1];
  }

  Op op(int index) {
    return OPS[(int) numbers[3 * index + 2]];
  }

  FedTuple tuple(int index) {
    return tuples[index];
  }

  @Override
  public StateRecord get(int index) {
    RecordId id = new RecordId(device, incarnation, seq(Objects.checkIndex(index, size)));
    return new StateRecord(id, time(index), op(index), tuples[index].tuple(), "", List.of(), null);
  }

  @Override
  public int size() {
    return size;
  }
}
