package io.fabricwise.simulator.control.devices;

import io.fabricwise.model.Relations;
import io.fabricwise.model.Value;
import io.fabricwise.simulator.fabric.Fabric;
import io.fabricwise.simulator.fabric.Role;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Orders the changes of one step so that a planned change, such as a drain, loses no packet. Paths
 * are built from the destination back, then routes move, then old paths are taken down from the
 * source on, and only then does a port close.
 */
public final class MakeBeforeBreak {
  public enum Phase {
    SET_ROOM,
    DROP_PREFERENCE,
    OPEN_PORT,
    ADD_AGG_DOWN,
    ADD_SPINE_DOWN,
    SPINE_STOPS_CLIMBING,
    ADD_CORE_DOWN,
    ADD_SPINE_UP,
    ADD_AGG_UP,
    ADD_TOR_UP,
    NARROW_AT_TOR,
    INSTALL,
    INSTALL_AT_TOR,
    REMOVE,
    REMOVE_AT_TOR,
    ADD_PREFERENCE,
    DROP_TOR_UP,
    DROP_AGG_UP,
    DROP_SPINE_UP,
    DROP_CORE_DOWN,
    SPINE_STARTS_CLIMBING,
    DROP_SPINE_DOWN,
    DROP_AGG_DOWN,
    CLOSE_PORT;

    /** The last phase that an earlier step must have finished before this one of a later step. */
    public Phase waitsThrough() {
      // A spine may point up only once no core sends down to it, whichever step ends that.
      return this == ADD_SPINE_UP ? DROP_CORE_DOWN : this;
    }
  }

  private record Group(int device, Value name) {}

  private final Fabric fabric;

  /** Groups whose way down changes. While a core uses one, a member that points up would loop. */
  private final Set<Group> turning = new HashSet<>();

  private MakeBeforeBreak(Fabric fabric) {
    this.fabric = fabric;
  }

  /** The phases that have any change, in order. */
  public static Map<Phase, List<TableChange>> phases(Fabric fabric, List<TableChange> changes) {
    MakeBeforeBreak order = new MakeBeforeBreak(fabric);
    for (TableChange change : changes) {
      if (change.is(Relations.MEMBER)
          && fabric.role(change.device()) == Role.SPINE
          && !order.climbs(change)) {
        order.turning.add(group(change));
      }
    }
    Map<Phase, List<TableChange>> phases = new EnumMap<>(Phase.class);
    changes.forEach(
        change -> phases.computeIfAbsent(order.phase(change), _ -> new ArrayList<>()).add(change));
    return phases;
  }

  private Phase phase(TableChange change) {
    boolean install = change.install();
    Role role = fabric.role(change.device());
    if (change.is(Relations.TABLE_FULL)) {
      return Phase.SET_ROOM;
    } else if (change.is(Relations.PORT_DOWN)) {
      return install ? Phase.CLOSE_PORT : Phase.OPEN_PORT;
    } else if (change.is(Relations.MEMBER)) {
      return install ? addMember(change, role) : dropMember(change, role);
    } else if (change.is(Relations.ROUTE)
        && change.app().equals("te")
        && change.rule().startsWith("prefer_")) {
      // The computed route beneath a preference works at every moment.
      return install ? Phase.ADD_PREFERENCE : Phase.DROP_PREFERENCE;
    } else if (role != Role.TOR) {
      return install ? Phase.INSTALL : Phase.REMOVE;
    } else if (!install) {
      return Phase.REMOVE_AT_TOR;
    }
    // A ToR's own class lacks a plane, so the sources must leave that plane before it is emptied.
    boolean narrows = change.is(Relations.ROUTE) && fabric.has(change.tuple().text("via"));
    return narrows ? Phase.NARROW_AT_TOR : Phase.INSTALL_AT_TOR;
  }

  private Phase addMember(TableChange change, Role role) {
    return switch (role) {
      case TOR -> Phase.ADD_TOR_UP;
      case AGG -> climbs(change) ? Phase.ADD_AGG_UP : Phase.ADD_AGG_DOWN;
      case SPINE -> {
        Phase up =
            turning.contains(group(change)) ? Phase.SPINE_STARTS_CLIMBING : Phase.ADD_SPINE_UP;
        yield climbs(change) ? up : Phase.ADD_SPINE_DOWN;
      }
      case CORE -> Phase.ADD_CORE_DOWN;
    };
  }

  private Phase dropMember(TableChange change, Role role) {
    return switch (role) {
      case TOR -> Phase.DROP_TOR_UP;
      case AGG -> climbs(change) ? Phase.DROP_AGG_UP : Phase.DROP_AGG_DOWN;
      case SPINE -> {
        Phase up =
            turning.contains(group(change)) ? Phase.SPINE_STOPS_CLIMBING : Phase.DROP_SPINE_UP;
        yield climbs(change) ? up : Phase.DROP_SPINE_DOWN;
      }
      case CORE -> Phase.DROP_CORE_DOWN;
    };
  }

  private boolean climbs(TableChange member) {
    String next = member.tuple().text("next");
    return fabric.has(next) && fabric.index(next) > member.device();
  }

  private static Group group(TableChange member) {
    return new Group(member.device(), member.tuple().get("group"));
  }
}
