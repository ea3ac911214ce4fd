package io.fabricwise.adapters.openflow;

import io.fabricwise.model.Prefix;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What a list of actions does to a packet's way.
 *
 * @param target a port, group or table; or what it is that cannot be modelled
 * @param to the packet's new destination, if it gets one
 * @param ethernetTo its new Ethernet destination, on which no modelled step depends; or empty
 * @param groups all that it sends to, also if it cannot be modelled
 * @param checksum of a switch's actions that cannot be modelled, so that any edit shows; or empty
 */
record Effect(
    Kind kind,
    String target,
    @Nullable Prefix to,
    String ethernetTo,
    List<String> groups,
    String checksum) {
  enum Kind {
    DROP,
    OUTPUT,
    GROUP,
    GOTO,
    UNMODELLED
  }

  Effect(Kind kind, String target, @Nullable Prefix to, String ethernetTo) {
    this(kind, target, to, ethernetTo, kind == Kind.GROUP ? List.of(target) : List.of(), "");
  }

  static Effect unmodelled(String what) {
    return new Effect(Kind.UNMODELLED, what, null, "");
  }

  /** Text and wire name unmodelled actions differently, so any two of those count as alike. */
  boolean isLike(Effect other) {
    boolean sameFrame =
        ethernetTo.isEmpty() || other.ethernetTo.isEmpty() || ethernetTo.equals(other.ethernetTo);
    return (sameFrame && aboveEthernet().equals(other.aboveEthernet()))
        || (kind == Kind.UNMODELLED && other.kind == kind);
  }

  Effect aboveEthernet() {
    return new Effect(kind, target, to, "");
  }

  Effect withChecksum(String sum) {
    return kind == Kind.UNMODELLED ? new Effect(kind, target, to, ethernetTo, groups, sum) : this;
  }

  /** Takes the actions in order. Those that cannot change the packet's way are left out. */
  static final class Builder {
    private @Nullable Effect effect;
    private @Nullable Prefix to;
    private String ethernetTo = "";

    private final List<String> sends = new ArrayList<>();
    private final List<String> groups = new ArrayList<>();

    void send(Kind kind, String target) {
      sends.add(kind.name().toLowerCase(Locale.ROOT) + " " + target);
      if (kind == Kind.GROUP) {
        groups.add(target);
      }
      if (effect == null) {
        effect = new Effect(kind, target, to, ethernetTo);
      } else {
        unknown("more than one output");
      }
    }

    void rewrite(Prefix address) {
      if (effect == null) {
        to = address;
      } else {
        unknown("a rewrite after an output");
      }
    }

    void rewriteEthernet(String address) {
      ethernetTo = address;
    }

    /** Two flows that do the same to an address have the same text. */
    void rewritePartOfEthernet(String how) {
      ethernetTo = ethernetTo.isEmpty() ? how : ethernetTo + ", then " + how;
    }

    /** An action set, or a bucket, sets its fields before it sends, in whatever order they came. */
    void endActionSet() {
      if (effect != null && effect.kind() != Kind.UNMODELLED) {
        effect = new Effect(effect.kind(), effect.target(), effect.to(), ethernetTo);
      }
    }

    void unknown(String what) {
      if (effect == null || effect.kind() != Kind.UNMODELLED) {
        effect = unmodelled(what);
      }
    }

    Effect build() {
      if (effect == null) {
        return new Effect(Kind.DROP, "", null, "");
      }
      if (effect.kind() != Kind.UNMODELLED || sends.isEmpty()) {
        return effect;
      }
      String what = effect.target() + ", with " + String.join(", ", sends);
      return new Effect(Kind.UNMODELLED, what, null, "", List.copyOf(groups), "");
    }
  }
}
