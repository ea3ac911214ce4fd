package io.fabricwise.cli.text;

import com.google.common.net.HostAndPort;
import io.fabricwise.model.Overload;
import io.fabricwise.model.Placement;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Explanation;
import io.fabricwise.model.answer.LossList;
import io.fabricwise.model.answer.PacketList;
import io.fabricwise.model.api.Status;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The text of {@code explain}, {@code packets} and {@code status}. */
public final class Listings {
  private static final int LISTED_DEVICES = 20;

  private Listings() {}

  public static List<String> of(Explanation explanation, String ifNone) {
    List<String> lines =
        new ArrayList<>(Words.limits(explanation.missing(), explanation.lagging()));
    if (explanation.packet() != null) {
      lines.add(packet(explanation.packet()));
    } else if (explanation.longerKeys() != null) {
      lines.addAll(of(explanation.longerKeys()));
    } else if (explanation.roots().isEmpty() && explanation.complete()) {
      lines.add(ifNone);
    }
    lines.addAll(new ProofText(explanation.vertices()).trees(explanation.roots(), 0));
    Explanation current = explanation.current();
    if (current != null) {
      lines.add("");
      lines.add("What had changed of that by then, and what held the key instead:");
      lines.addAll(of(current, ifNone));
    }
    return lines;
  }

  private static List<String> of(Explanation.LongerKeys keys) {
    List<String> lines = new ArrayList<>();
    lines.add("That is only part of a key. These have its fields; give one's id to explain:");
    for (Explanation.Version each : keys.versions()) {
      Tuple.Key key = Tuple.Key.of(each.relation(), each.key());
      lines.add("  " + each.id() + "  " + key + (each.held() ? "" : "  (removed)"));
    }
    if (keys.total() > keys.versions().size()) {
      lines.add("  and " + (keys.total() - keys.versions().size()) + " more: give further fields");
    }
    return lines;
  }

  public static List<String> of(PacketList list) {
    List<String> lines = new ArrayList<>(Words.limits(list.missing(), list.lagging()));
    lines.add(
        (list.truncated() ? "The latest " : "")
            + list.packets().size()
            + " packets from rack "
            + list.racks().src()
            + " to rack "
            + list.racks().dst()
            + ", "
            + Words.window(list.window())
            + (list.truncated() ? " (--limit shows more)" : ""));
    list.packets().forEach(packet -> lines.add(packet(packet)));
    return lines;
  }

  public static List<String> of(LossList list) {
    List<LossList.Pair> none = list.pairs().stream().filter(it -> lostAtMost(it) == 0).toList();
    long uncounted = none.stream().filter(LossList.Pair::uncounted).count();
    long idle = none.size() - uncounted;
    int losing = list.pairs().size() - none.size();
    String part = list.truncated() || !list.complete() ? "at least " : "";
    List<String> lines = new ArrayList<>(Words.limits(list.missing(), List.of()));
    lines.add(
        Words.counted(
                list.complete() && uncounted == 0,
                list.truncated() ? "The worst " : "",
                losing,
                "rack pair")
            + " lost packets"
            + (idle == 0 ? "" : " and " + part + idle + " more would have")
            + (uncounted == 0 ? "" : " (" + part + uncounted + " broken, with no counts)")
            + ", "
            + Words.window(list.window())
            + (list.truncated() ? " (--limit shows more)" : ""));
    for (LossList.Pair pair : list.pairs()) {
      lines.add(
          String.format(
              Locale.ROOT,
              "rack %d to rack %d: %s %s",
              pair.racks().src(),
              pair.racks().dst(),
              amount(pair),
              pair.drops().stream().map(Listings::drop).collect(Collectors.joining("; "))));
    }
    if (!list.idleIncluded()) {
      lines.add("A pair that sent nothing is not listed. 'why' answers for any pair.");
    }
    return lines;
  }

  private static String amount(LossList.Pair pair) {
    long most = lostAtMost(pair);
    if (pair.uncounted()) {
      return most == 0
          ? "an unknown number"
          : String.format(Locale.ROOT, "at least %,d", pair.lost());
    } else if (most == 0) {
      return "packets would be";
    }
    return most == pair.lost()
        ? String.format(Locale.ROOT, "%,d of %,d", most, pair.sent())
        : String.format(Locale.ROOT, "%,d to %,d of %,d", pair.lost(), most, pair.sent());
  }

  private static long lostAtMost(LossList.Pair pair) {
    return pair.drops().stream()
        .mapToLong(drop -> Objects.requireNonNullElse(drop.packetsAtMost(), drop.packets()))
        .sum();
  }

  private static String drop(LossList.Drop drop) {
    return Words.outcome(drop.symptom())
        + (drop.at().isEmpty() ? "" : " at " + Words.list(drop.at()));
  }

  private static String packet(PacketList.Item packet) {
    return String.format(
        Locale.ROOT,
        "%s  %s  %s > %s  %d B  %s  via %s",
        packet.id(),
        Times.format(Times.of(packet.time())),
        endpoint(packet.src(), packet.srcPort()),
        endpoint(packet.dst(), packet.dstPort()),
        packet.length(),
        packet.outcome().word(),
        String.join(" ", packet.path()));
  }

  private static String endpoint(String address, int port) {
    return HostAndPort.fromParts(address, port).toString();
  }

  public static List<String> of(Status status) {
    List<String> lines = new ArrayList<>();
    if (!status.complete()) {
      lines.add("INCOMPLETE: too few nodes answer, so some devices may not be listed.");
    }
    status
        .nodes()
        .forEach(
            node ->
                lines.add(
                    node.name()
                        + "  "
                        + node.state()
                        + (node.damagedBlocks() > 0
                            ? ", with " + node.damagedBlocks() + " damaged blocks: see its log"
                            : "")));
    for (Status.Node node : status.nodes()) {
      node.waits().values().forEach(wait -> lines.add(node.name() + " waits. " + wait));
    }
    status.nodes().forEach(node -> overload(node).ifPresent(lines::add));
    if (status.copies() < Placement.COPIES) {
      lines.add(
          "This cluster keeps only "
              + (status.copies() == 1 ? "one copy" : "two copies")
              + ", and cannot record while a node is down.");
    }
    List<Status.Device> known = status.devices().stream().filter(it -> !it.unknown()).toList();
    int unknown = status.devices().size() - known.size();
    List<Status.Device> troubled =
        status.devices().stream()
            .filter(device -> device.unknown() || device.lagging() || !device.gaps().isEmpty())
            .toList();
    if (unknown > 0) {
      lines.add(
          String.format(
              Locale.ROOT,
              "INCOMPLETE: too few nodes answer to say what %,d of %,d devices have recorded.",
              unknown,
              status.devices().size()));
    }
    if (unknown == 0 || !known.isEmpty()) {
      lines.add(
          String.format(
              Locale.ROOT,
              "%,d %sdevices, %,d state records; %,d lagging, %,d with gaps",
              known.size(),
              unknown == 0 ? "" : "other ",
              known.stream().mapToLong(Status.Device::records).sum(),
              known.stream().filter(Status.Device::lagging).count(),
              known.stream().filter(device -> !device.gaps().isEmpty()).count()));
    }
    troubled.stream()
        .limit(LISTED_DEVICES)
        .forEach(device -> lines.add("  " + device.device() + trouble(device, status.time())));
    if (troubled.size() > LISTED_DEVICES) {
      lines.add("  and " + (troubled.size() - LISTED_DEVICES) + " more; --json lists them all");
    }
    Status.Retention retention = status.retention();
    lines.add(
        "Kept: changes "
            + kept(retention.changes(), unknown == 0)
            + ", counts "
            + kept(retention.counts(), unknown == 0)
            + ", packets "
            + kept(retention.packets(), unknown == 0));
    return lines;
  }

  private static Optional<String> overload(Status.Node node) {
    Status.Load load = node.load();
    if (load == null) {
      return Optional.empty();
    }
    String gaveWay =
        Stream.of(Overload.values())
            .filter(what -> load.overloads().containsKey(what.word()))
            .map(
                what ->
                    String.format(
                        Locale.ROOT,
                        "%,d %s",
                        load.overloads().get(what.word()),
                        what.description()))
            .collect(Collectors.joining(", "));
    return Optional.of(
            "Overload at %s in the last 5 minutes: %s. Changes there are now delayed by %s ms."
                .formatted(node.name(), gaveWay, load.delayMs()))
        .filter(_ -> !gaveWay.isEmpty());
  }

  private static String trouble(Status.Device device, Instant now) {
    String text = "";
    if (device.unknown()) {
      text += "  unknown";
    } else if (device.lagging()) {
      text +=
          device.completeThrough() == null
              ? "  has sent no progress"
              : "  " + Words.span(device.completeThrough(), now) + " behind";
    }
    Map<String, Status.Gap> latest = new LinkedHashMap<>();
    device.gaps().forEach(gap -> latest.put(gap.stream(), gap));
    for (Status.Gap gap : latest.values()) {
      text +=
          (gap.stream().equals(StreamKind.STATE.word()) ? "  gap" : "  gap in " + gap.stream())
              + " from "
              + Words.time(gap.from())
              + (gap.to() == null ? ", not yet restated" : " to " + Words.time(gap.to()));
    }
    return text;
  }

  private static String kept(@Nullable Instant since, boolean isOfAll) {
    if (since == null) {
      return isOfAll ? "from the start" : "from an unknown time";
    }
    return "from " + Words.time(since) + (isOfAll ? "" : " or later");
  }
}
