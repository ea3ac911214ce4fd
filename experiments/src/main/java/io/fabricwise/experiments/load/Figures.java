package io.fabricwise.experiments.load;

import com.google.errorprone.annotations.FormatMethod;
import java.lang.management.ManagementFactory;
import java.util.Locale;

/** Prints results, each with the machine's load, without which a wait means little. */
public final class Figures {
  private Figures() {}

  @FormatMethod
  public static void print(String format, Object... values) {
    System.out.printf(
        Locale.ROOT,
        "%s [load %.0f]%n",
        String.format(Locale.ROOT, format, values),
        ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
  }
}
