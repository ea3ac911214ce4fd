package io.fabricwise.model;

import static io.fabricwise.model.Checks.require;

import java.util.Comparator;

/** One numbered sequence of entries, with one writer and no holes. */
public record StreamId(String device, long incarnation, StreamKind kind)
    implements Comparable<StreamId> {
  private static final Comparator<StreamId> ORDER =
      Comparator.comparing(StreamId::device)
          .thenComparing(StreamId::kind)
          .thenComparingLong(StreamId::incarnation);

  /** Refuses a name that could not stand in an id or a log line. For use where names come in. */
  public static String checkDeviceName(String name) {
    require(
        isDeviceName(name),
        "a device name has 1 to 255 characters, and no slash or control character");
    return name;
  }

  public static boolean isDeviceName(String name) {
    boolean plain = !name.isEmpty() && name.length() <= 255;
    for (int i = 0; plain && i < name.length(); i++) {
      plain = name.charAt(i) != '/' && !Character.isISOControl(name.charAt(i));
    }
    return plain && Checks.isWellFormed(name);
  }

  @Override
  public int compareTo(StreamId other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return device + "/" + incarnation + " " + kind.word();
  }
}
