package io.fabricwise.cli.ask;

import static io.fabricwise.model.Checks.require;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Two racks, a window, and optionally a part of their traffic. The node asked reads the values. */
final class PairOptions {
  final Map<String, String> parameters = new TreeMap<>();

  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "SRC",
      description = "The source rack: 17, rack17, rack-17 or an address in it.")
  void src(String rack) {
    put("src", rack);
  }

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "DST",
      description = "The destination rack.")
  void dst(String rack) {
    put("dst", rack);
  }

  @Option(
      names = "--since",
      paramLabel = "T",
      description = "An RFC 3339 time, or an age such as 10m (default: 15 minutes before the end).")
  void since(String time) {
    put("since", time);
  }

  @Option(
      names = "--until",
      paramLabel = "T",
      description = "The end of the window (default: now).")
  void until(String time) {
    put("until", time);
  }

  @Option(names = "--port", paramLabel = "N", description = "Only packets to this port.")
  void port(String port) {
    put("port", port);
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

  Map<String, String> checked() {
    require(
        parameters.containsKey("dst"), "name the source and destination racks, such as: 17 903");
    return parameters;
  }
}
