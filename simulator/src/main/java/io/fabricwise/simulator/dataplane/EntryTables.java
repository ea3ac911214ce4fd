package io.fabricwise.simulator.dataplane;

import static java.util.Objects.requireNonNull;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.rules.forwarding.Entry;
import io.fabricwise.rules.forwarding.Tables;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One switch's tables. Not thread-safe. Every entry is of the switch's current incarnation. */
final class EntryTables {
  private final PrefixTable bulk = new PrefixTable();
  private final Map<Value, Group> groups = new Object2ObjectOpenHashMap<>();
  private final Object2IntMap<Value> ports = new Object2IntOpenHashMap<>();

  /** Links, ports that are down, and the like, by relation and then by their one key field. */
  private final Map<String, Map<Value, Entry>> few = new HashMap<>();

  private String device = "";
  private long incarnation;

  static boolean isMember(Tuple tuple) {
    return tuple.relation().equals(Relations.MEMBER);
  }

  /** Whether the tuple describes the switch's wiring, which any class may depend on. */
  static boolean isWiring(String relation) {
    return switch (relation) {
      case Relations.LINK, Relations.PORT_DOWN, Relations.ATTACHED -> true;
      default -> false;
    };
  }

  void put(Tuple tuple, RecordId id) {
    if (incarnation != id.incarnation()) {
      device = id.device();
      incarnation = id.incarnation();
    }
    if (isMember(tuple)) {
      group(tuple.get("group")).put(tuple, id.seq(), port(tuple.get("next")));
    } else if (isWiring(tuple.relation())) {
      few(tuple.relation()).put(tuple.get(0), new Entry(tuple, id));
    } else {
      bulk.put(tuple, id.seq());
    }
  }

  void remove(Tuple tuple) {
    if (isMember(tuple)) {
      group(tuple.get("group")).remove(tuple);
    } else if (isWiring(tuple.relation())) {
      few(tuple.relation()).remove(tuple.get(0));
    } else {
      bulk.remove(tuple);
    }
  }

  /** As {@link PrefixTable#touch}. */
  long touch(Tuple tuple) {
    return bulk.touch(tuple);
  }

  @Nullable Tuple sameKey(Tuple tuple) {
    return bulk.get(tuple);
  }

  Group group(Value name) {
    return groups.computeIfAbsent(name, _ -> new Group());
  }

  /** A small number for a neighbour, which never changes. */
  int port(Value neighbour) {
    return ports.computeIfAbsent(neighbour, _ -> ports.size());
  }

  private Map<Value, Entry> few(String relation) {
    return few.computeIfAbsent(relation, _ -> new HashMap<>());
  }

  /** The tables as one flow meets them: each group holds only the member that its hash picks. */
  Tables forFlow(int hash) {
    return (relation, filter) -> {
      if (relation.equals(Relations.MEMBER)) {
        Group group = group(requireNonNull(filter.equal().get("group")));
        if (group.slots().length == 0) {
          group.seenEmpty = true;
          return List.of();
        }
        int picked = Math.floorMod(hash, group.slots().length);
        return List.of(entry(group.members().get(picked), Group.seq(group.slots()[picked])));
      }
      if (isWiring(relation)) {
        Collection<Value> key = filter.equal().values();
        if (key.isEmpty()) {
          return List.copyOf(few(relation).values());
        }
        Entry entry = few(relation).get(key.iterator().next());
        return entry == null ? List.of() : List.of(entry);
      }
      return overlapping(relation, filter.overlapping().get("dst"));
    };
  }

  /** At least the entries whose {@code dst} overlaps the prefix, of a relation that has many. */
  List<Entry> overlapping(String relation, @Nullable Prefix dst) {
    List<Entry> found = new ArrayList<>(2);
    bulk.overlapping(relation, dst, (tuple, seq) -> found.add(entry(tuple, seq)));
    return found;
  }

  private Entry entry(Tuple tuple, long seq) {
    return new Entry(tuple, new RecordId(device, incarnation, seq));
  }
}
