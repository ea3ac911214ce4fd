package io.fabricwise.model.packet;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.model.StreamId;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A device name as a stem and up to two trailing numbers, such as {@code agg-}, 18 and 3. A block
 * names hundreds of switches, and they share a few stems.
 *
 * @param major the first number plus one, or 0 if there is none
 * @param minor likewise the last number
 */
public record NumberedName(String name, String stem, long major, long minor) {
  private static final String NUMBER = "(0|[1-9][0-9]{0,8})";
  private static final Pattern FORM = Pattern.compile("(.*?)(?:" + NUMBER + "-)?" + NUMBER);
  private static final int SLOTS = 1 << 16;

  // Shared without a lock: entries are immutable, and a lost one is only parsed again.
  private static final NumberedName[] PARSED = new NumberedName[SLOTS];

  public NumberedName {
    require(
        (major | minor) >= 0 && join(stem, major, minor).equals(name),
        "those are not the parts of '%s'",
        name);
  }

  public static NumberedName of(String name) {
    int slot = (name.hashCode() * 0x9E3779B9) >>> 16;
    for (int probe = slot; ; probe = (probe + 1) % SLOTS) {
      NumberedName known = PARSED[probe];
      if (known != null && known.name.equals(name)) {
        return known;
      } else if (known == null || probe == (slot + 7) % SLOTS) {
        NumberedName parsed = parse(name);
        PARSED[probe] = parsed;
        return parsed;
      }
    }
  }

  private static NumberedName parse(String name) {
    Matcher parts = FORM.matcher(name);
    if (!parts.matches()) {
      return new NumberedName(name, name.intern(), 0, 0);
    }
    long major = parts.group(2) == null ? 0 : Long.parseLong(parts.group(2)) + 1;
    return new NumberedName(
        name, parts.group(1).intern(), major, Long.parseLong(parts.group(3)) + 1);
  }

  public static String join(String stem, long major, long minor) {
    return StreamId.checkDeviceName(
        stem
            + (major == 0 ? "" : (major - 1) + "-")
            + (minor == 0 ? "" : Long.toString(minor - 1)));
  }
}
