package io.fabricwise.simulator.dataplane;

import io.fabricwise.model.codec.Wire;
import io.fabricwise.model.packet.Hop;
import java.util.Arrays;
import java.util.List;

/** A flow's hops so far, as numbers in one array that is reused. One thread's. */
public final class Path {
  private static final int SWITCH = 0;
  private static final int INCARNATION = 1;
  private static final int TEMPLATE = 2;
  private static final int CHOICES = 3;
  private static final int FIRST_CHOICE = 4;

  /** A simulated switch chooses a member and its link, and no more. */
  private static final int MOST_CHOICES = 2;

  private static final int FIELDS = FIRST_CHOICE + MOST_CHOICES;

  private long[] cells = new long[5 * FIELDS];
  private int length;

  public void clear() {
    length = 0;
  }

  public int length() {
    return length;
  }

  void add(int number, long incarnation, long template, long member, long link) {
    int at = append(number, incarnation, template, MOST_CHOICES);
    cells[at] = member;
    cells[at + 1] = link;
  }

  public void add(int number, Hop hop) {
    List<Long> choices = hop.choices();
    int at = append(number, hop.template().incarnation(), hop.template().seq(), choices.size());
    for (int i = 0; i < choices.size(); i++) {
      cells[at + i] = choices.get(i);
    }
  }

  /** Returns where the hop's choices go. */
  private int append(int number, long incarnation, long template, int choices) {
    if (choices > MOST_CHOICES) {
      throw new IllegalStateException("switch " + number + " made " + choices + " choices");
    }
    int at = FIELDS * length++;
    if (at == cells.length) {
      cells = Arrays.copyOf(cells, 2 * at);
    }
    cells[at + SWITCH] = number;
    cells[at + INCARNATION] = incarnation;
    cells[at + TEMPLATE] = template;
    cells[at + CHOICES] = choices;
    return at + FIRST_CHOICE;
  }

  public int switchAt(int hop) {
    return (int) cells[FIELDS * hop + SWITCH];
  }

  public long incarnation(int hop) {
    return cells[FIELDS * hop + INCARNATION];
  }

  public long template(int hop) {
    return cells[FIELDS * hop + TEMPLATE];
  }

  public int choices(int hop) {
    return (int) cells[FIELDS * hop + CHOICES];
  }

  public long choice(int hop, int index) {
    return cells[FIELDS * hop + FIRST_CHOICE + index];
  }

  public void writeTo(Wire.Out out) {
    out.unsigned(length);
    for (int hop = 0; hop < length; hop++) {
      for (int field = 0; field < FIRST_CHOICE + choices(hop); field++) {
        out.unsigned(cells[FIELDS * hop + field]);
      }
    }
  }

  public void readFrom(Wire.In in) {
    clear();
    for (long left = in.unsigned(); left > 0; left--) {
      int at = append((int) in.unsigned(), in.unsigned(), in.unsigned(), (int) in.unsigned());
      for (int i = 0; i < choices(length - 1); i++) {
        cells[at + i] = in.unsigned();
      }
    }
  }
}
