package io.fabricwise.cli.ask;

import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Option;

/** The time that a command asks about. The node asked reads the values, as it does the page's. */
final class WindowOptions {
  final Map<String, String> parameters = new TreeMap<>();

  @Option(
      names = "--since",
      paramLabel = "T",
      description =
          "An age such as 10m, or a time such as 10:15 (UTC) or 2027-01-04T10:15:00+01:00"
              + " (default: 15 minutes before the end).")
  void since(String time) {
    parameters.put("since", time);
  }

  @Option(
      names = "--until",
      paramLabel = "T",
      description = "The end of the window (default: now).")
  void until(String time) {
    parameters.put("until", time);
  }

  @Option(
      names = "--when",
      paramLabel = "TEXT",
      description = "Instead of those: '10:15 to 10:24', or 10:15 for the half hour around it.")
  void when(String text) {
    parameters.put("when", text);
  }
}
