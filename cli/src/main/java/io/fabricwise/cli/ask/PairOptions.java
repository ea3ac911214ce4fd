package io.fabricwise.cli.ask;

import static io.fabricwise.model.Checks.require;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Two racks, and optionally a part of their traffic. The node asked reads the values. */
final class PairOptions {
  private final Map<String, String> parameters = new TreeMap<>();

  @Parameters(
      arity = "0..*",
      paramLabel = "SRC DST",
      hideParamSyntax = true,
      description =
          "Two racks, each as 17, rack 17, rack-17, its switch, or an address in it such as 10.1.2.3 or 10.1.2.3:443.")
  List<String> words = new ArrayList<>();

  @Option(names = "--port", paramLabel = "N", description = "Only packets to this port.")
  void port(String port) {
    put("port", port);
  }

  @Option(
      names = "--protocol",
      paramLabel = "NAME",
      description = "Only packets of this IP protocol: tcp, udp, icmp or a number.")
  void protocol(String protocol) {
    put("protocol", protocol);
  }

  @Option(
      names = "--src-host",
      paramLabel = "ADDRESS",
      description = "Only packets from this address or prefix.")
  void srcHost(String address) {
    put("src_host", address);
  }

  @Option(
      names = "--dst-host",
      paramLabel = "ADDRESS",
      description = "Only packets to this address or prefix.")
  void dstHost(String address) {
    put("dst_host", address);
  }

  void put(String name, @Nullable String value) {
    if (value != null) {
      parameters.put(name, value);
    }
  }

  /** Whether anything but the racks was given. */
  boolean hasOptions() {
    return !parameters.isEmpty();
  }

  /** The source first. The words may also read "from rack 17 to rack 903", in either order. */
  List<String> racks() {
    List<String> racks = new ArrayList<>();
    StringBuilder phrase = new StringBuilder();
    for (String word : words) {
      if (word.matches("(?i)from|to")) {
        phrase.append(word.toLowerCase(Locale.ROOT));
      } else if (!word.matches("(?i)racks?")) {
        racks.add(word);
        phrase.append('_');
      }
    }
    if (racks.size() != 2 || phrase.toString().matches("(from)?_(to)?_")) {
      return racks;
    }
    require(
        phrase.toString().matches("to_(from)?_|_from_"),
        "'%s' does not say which rack is the source: write from 17 to 903",
        String.join(" ", words));
    return racks.reversed();
  }

  Map<String, String> checked() {
    List<String> racks = racks();
    require(racks.size() == 2, "name the source and destination racks, such as: 17 903");
    Map<String, String> all = new TreeMap<>(parameters);
    all.put("src", racks.getFirst());
    all.put("dst", racks.getLast());
    return all;
  }
}
