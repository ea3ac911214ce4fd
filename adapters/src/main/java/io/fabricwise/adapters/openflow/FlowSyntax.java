package io.fabricwise.adapters.openflow;

import io.fabricwise.adapters.openflow.Effect.Kind;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Prefix;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads the lines that {@code ovs-ofctl add-flows} and {@code add-groups} take, far enough to tell
 * whether an entry on the switch is the one that a line asks for.
 */
final class FlowSyntax {
  private static final int DEFAULT_PRIORITY = 32_768;
  private static final Pattern ACTIONS = Pattern.compile("\\bactions?=");
  private static final Pattern BUCKET = Pattern.compile("\\bbucket=");
  private static final Pattern STEERS_NOTHING =
      Pattern.compile(
          "(eth|dl)_(src|dst)|ip_dscp|(ip|nw)_ecn|nw_tos|metadata|reg\\d+|(nxm_nx_reg\\d+|nxm_of_eth_(src|dst)|oxm_of_metadata)(\\[.*)?");

  /** Each shorthand's Ethernet type and IP protocol. */
  private static final Map<String, List<Integer>> SHORTHANDS =
      Map.ofEntries(
          Map.entry("ip", List.of(Match.IPV4, Match.ANY)),
          Map.entry("icmp", List.of(Match.IPV4, 1)),
          Map.entry("tcp", List.of(Match.IPV4, Match.TCP)),
          Map.entry("udp", List.of(Match.IPV4, Match.UDP)),
          Map.entry("sctp", List.of(Match.IPV4, Match.SCTP)),
          Map.entry("ipv6", List.of(Match.IPV6, Match.ANY)),
          Map.entry("icmp6", List.of(Match.IPV6, 58)),
          Map.entry("tcp6", List.of(Match.IPV6, Match.TCP)),
          Map.entry("udp6", List.of(Match.IPV6, Match.UDP)),
          Map.entry("sctp6", List.of(Match.IPV6, Match.SCTP)),
          Map.entry("arp", List.of(Match.ARP, Match.ANY)));

  private record Word(String name, String value) {
    @Override
    public String toString() {
      return value.isEmpty() ? name : name + "=" + value;
    }
  }

  private final UnaryOperator<String> portNumber;

  /**
   * @param portNumber gives the number of a port that a line names
   */
  FlowSyntax(UnaryOperator<String> portNumber) {
    this.portNumber = portNumber;
  }

  /** Empty if the line is no flow. */
  Optional<Flow> flow(String line) {
    Matcher actions = ACTIONS.matcher(line);
    if (!actions.find()) {
      return Optional.empty();
    }
    try {
      int table = 0;
      int priority = DEFAULT_PRIORITY;
      long cookie = 0;
      Match.Builder match = new Match.Builder();
      for (Word word : words(line.substring(0, actions.start()))) {
        switch (word.name()) {
          case "table" -> table = (int) number(word.value());
          case "priority" -> priority = (int) number(word.value());
          case "cookie" -> cookie = number(word.value());
          case "add",
              "idle_timeout",
              "hard_timeout",
              "importance",
              "send_flow_rem",
              "check_overlap",
              "reset_counts",
              "no_packet_counts",
              "no_byte_counts",
              "duration",
              "n_packets",
              "n_bytes",
              "idle_age",
              "hard_age" -> {}
          default -> field(word, match);
        }
      }
      Effect.Builder effect = new Effect.Builder();
      words(line.substring(actions.end())).forEach(word -> action(word, false, effect));
      return Optional.of(
          new Flow(new Flow.Key(table, priority, match.build()), cookie, effect.build()));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  /** Empty if the line is no group. */
  Optional<Group> group(String line) {
    String[] parts = BUCKET.split(line, -1);
    try {
      String id = "";
      Group.Type type = Group.Type.ALL;
      for (Word word : words(parts[0])) {
        if (word.name().equals("group_id")) {
          id = Long.toString(number(word.value()));
        } else if (word.name().equals("type")) {
          type =
              Group.Type.valueOf(
                  word.value().equals("ff")
                      ? "FAST_FAILOVER"
                      : word.value().toUpperCase(Locale.ROOT));
        }
      }
      List<Group.Bucket> buckets = new ArrayList<>();
      for (int i = 1; i < parts.length; i++) {
        bucket(ACTIONS.matcher(parts[i]).replaceAll(""), type).ifPresent(buckets::add);
      }
      return id.isEmpty()
          ? Optional.empty()
          : Optional.of(new Group(id, type, buckets, List.of(), ""));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  private Optional<Group.Bucket> bucket(String text, Group.Type type) {
    String watched = "";
    int weight = 1;
    Effect.Builder effect = new Effect.Builder();
    for (Word word : words(text)) {
      switch (word.name()) {
        case "watch_port" -> watched = port(word.value());
        case "weight" -> weight = (int) number(word.value());
        case "bucket_id" -> {}
        default -> action(word, true, effect);
      }
    }
    effect.endActionSet();
    boolean selects = type == Group.Type.SELECT;
    return selects && weight == 0
        ? Optional.empty()
        : Optional.of(new Group.Bucket(watched, selects ? weight : 0, effect.build()));
  }

  private void field(Word word, Match.Builder match) {
    String value = word.value();
    List<Integer> shorthand = SHORTHANDS.get(word.name());
    if (shorthand != null) {
      match.ethType = shorthand.getFirst();
      match.protocol = shorthand.getLast() == Match.ANY ? match.protocol : shorthand.getLast();
      return;
    }
    switch (word.name()) {
      case "in_port" -> match.inPort = port(value);
      case "dl_type", "eth_type" -> match.ethType = (int) number(value);
      case "nw_proto", "ip_proto" -> match.protocol = (int) number(value);
      case "nw_src", "ip_src", "ipv6_src" -> match.src = prefix(word, match);
      case "nw_dst", "ip_dst", "ipv6_dst" -> match.dst = prefix(word, match);
      case "tp_dst", "tcp_dst", "udp_dst", "sctp_dst" -> {
        if (value.contains("/")) {
          match.rest.add(word.toString());
        } else {
          match.port = (int) number(value);
        }
      }
      default -> match.rest.add(word.toString());
    }
  }

  private static @Nullable Prefix prefix(Word word, Match.Builder match) {
    String[] parts = word.value().split("/", 2);
    Prefix prefix =
        parts.length == 1 || parts[1].matches("\\d+")
            ? Prefix.parse(word.value())
            : FlowWire.underMask(Prefix.parse(parts[0]), Prefix.parse(parts[1]));
    if (prefix == null) {
      match.rest.add(word.toString());
    }
    return prefix;
  }

  private void action(Word word, boolean deferred, Effect.Builder effect) {
    String value = word.value();
    switch (word.name().toLowerCase(Locale.ROOT)) {
      case "drop",
          "dec_ttl",
          "set_queue",
          "note",
          "sample",
          "write_metadata",
          "clear_actions",
          "mod_dl_src",
          "mod_nw_tos",
          "mod_nw_ecn" -> {}
      case "output" -> effect.send(Kind.OUTPUT, port(value));
      case "group" -> effect.send(Kind.GROUP, Long.toString(number(value)));
      case "goto_table" -> effect.send(Kind.GOTO, Long.toString(number(value)));
      case "resubmit" -> {
        if (value.matches(",\\d+") && !deferred) {
          effect.send(Kind.GOTO, Long.toString(number(value.substring(1))));
        } else {
          effect.unknown("resubmit");
        }
      }
      case "write_actions" -> {
        if (deferred) {
          throw new BadInputException("write_actions cannot be nested");
        }
        words(value).forEach(inner -> action(inner, true, effect));
        effect.endActionSet();
      }
      case "mod_dl_dst" -> set("eth_dst", value, deferred, effect);
      case "mod_nw_dst" -> set("nw_dst", value, deferred, effect);
      case "set_field", "load" -> {
        int arrow = value.lastIndexOf("->");
        set(
            value.substring(arrow + 1).replace(">", "").toLowerCase(Locale.ROOT),
            value.substring(0, Math.max(arrow, 0)),
            deferred,
            effect);
      }
      default -> {
        if (value.isEmpty()) {
          effect.send(Kind.OUTPUT, port(word.name()));
        } else {
          effect.unknown(word.name());
        }
      }
    }
  }

  private static void set(String field, String value, boolean deferred, Effect.Builder effect) {
    if (field.matches("(nw|ip|ipv6)_dst") && !value.contains("/") && !deferred) {
      effect.rewrite(Prefix.parse(value));
    } else if (field.matches("(eth|dl)_dst")
        && value.matches("\\p{XDigit}{2}(:\\p{XDigit}{2}){5}")) {
      effect.rewriteEthernet(value.toLowerCase(Locale.ROOT));
    } else if (!STEERS_NOTHING.matcher(field).matches()) {
      effect.unknown(field);
    }
  }

  private String port(String word) {
    return portNumber.apply(word.replace("\"", ""));
  }

  private static long number(String text) {
    return text.startsWith("0x") || text.startsWith("0X")
        ? Long.parseUnsignedLong(text.substring(2), 16)
        : Long.parseUnsignedLong(text);
  }

  /**
   * Splits at commas and spaces outside brackets. A value follows "=" or ":", or is in brackets.
   */
  private static List<Word> words(String text) {
    List<Word> words = new ArrayList<>();
    int depth = 0;
    int start = 0;
    for (int i = 0; i <= text.length(); i++) {
      char c = i < text.length() ? text.charAt(i) : ',';
      depth += c == '(' ? 1 : c == ')' ? -1 : 0;
      if (i == text.length() || (depth == 0 && (c == ',' || Character.isWhitespace(c)))) {
        if (i > start) {
          words.add(word(text.substring(start, i)));
        }
        start = i + 1;
      }
    }
    return words;
  }

  private static Word word(String text) {
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c == '=' || c == ':' || (c == '(' && text.endsWith(")"))) {
        return new Word(
            text.substring(0, i), text.substring(i + 1, text.length() - (c == '(' ? 1 : 0)));
      }
    }
    return new Word(text, "");
  }
}
