package io.fabricwise.recorder.upkeep;

import static io.fabricwise.model.Relations.INVENTORY_DEVICE;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Value;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.recorder.query.ClusterHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * When the fabric's description first named a device: the inventory in any field, or a neighbour as
 * the far end of a cable. Confined to one thread.
 */
final class Mentions {
  private static final int RECORDS_PER_READ = 1024;

  /**
   * @param coverage of the device that recorded it
   * @param time 0 if a sweep may have taken an earlier one
   */
  record Mention(Coverage coverage, long time) {}

  private final ClusterHistory cluster;
  private final Map<String, StateRecord> firstInInventory = new HashMap<>();
  private final Map<Long, Long> seqsRead = new HashMap<>();
  private Coverage inventory = Coverage.NOTHING;

  Mentions(ClusterHistory cluster) {
    this.cluster = cluster;
  }

  /** Goes on where it left off. No index finds a name in relations of the operator's own. */
  void readInventory() throws IOException {
    inventory = read(ClusterHistory.coverageOf(INVENTORY_DEVICE, 0)).coverage();
    for (Coverage.Life life : inventory.lives()) {
      for (long seq = seqsRead.getOrDefault(life.incarnation(), 0L); seq < life.lastSeq(); ) {
        int count = (int) Math.min(RECORDS_PER_READ, life.lastSeq() - seq);
        RecordId first = new RecordId(INVENTORY_DEVICE, life.incarnation(), seq + 1);
        for (Lookup<StateRecord> lookup : cluster.range(first, count)) {
          if (lookup instanceof Lookup.Found<StateRecord>(StateRecord record)) {
            record.tuple().keyFields().values().forEach(value -> note(value, record));
            record.tuple().valueFields().values().forEach(value -> note(value, record));
          } else if (!lookup.equals(new Lookup.Missing<StateRecord>(Reason.EXPIRED))) {
            throw new IOException("cannot read " + first);
          }
        }
        seq += count;
        seqsRead.put(life.incarnation(), seq);
      }
    }
  }

  private void note(Value value, StateRecord record) {
    if (value instanceof Value.Text(String name)) {
      firstInInventory.merge(
          name, record, (one, other) -> one.time() <= other.time() ? one : other);
    } else if (value instanceof Value.Items(List<Value> items)) {
      items.forEach(item -> note(item, record));
    }
  }

  /** The first of each device that has made one by then. */
  List<Mention> of(String device, long until) throws IOException {
    // Such as leaf-17.kernel, which came with its switch.
    String owner = device.substring(0, Math.max(0, device.lastIndexOf('.')));
    if (!owner.isEmpty()
        && namedBy(owner, Relations.UNSEEN, Relations.LISTED_ON, until).contains(device)) {
      return of(owner, until);
    }
    List<Mention> found = new ArrayList<>();
    StateRecord listed = firstInInventory.get(device);
    if (listed != null && listed.time() <= until) {
      found.add(mention(listed, inventory));
    }
    KeyFilter toDevice = KeyFilter.ALL.where("peer", Value.of(device));
    for (String peer : namedBy(device, Relations.LINK, "peer", until)) {
      Result<StateRecord> cables = read(new Read.Select(peer, Relations.LINK, toDevice, 0, until));
      if (!cables.items().isEmpty()) {
        found.add(mention(cables.items().getFirst(), cables.coverage()));
      }
    }
    return found;
  }

  private static Mention mention(StateRecord first, Coverage coverage) {
    boolean isFirst = coverage.expiredBefore() == 0 || Source.INVENTORY.equals(first.source());
    return new Mention(coverage, isFirst ? first.time() : 0);
  }

  private Set<String> namedBy(String device, String relation, String field, long until)
      throws IOException {
    Set<String> names = new TreeSet<>();
    for (StateRecord record :
        read(new Read.Select(device, relation, KeyFilter.ALL, 0, until)).items()) {
      if (record.tuple().find(field) instanceof Value.Text(String name)) {
        names.add(name);
      }
    }
    return names;
  }

  private Result<StateRecord> read(Read.Select select) throws IOException {
    Result<StateRecord> result = cluster.<StateRecord>readCertain(List.of(select)).getFirst();
    if (!result.coverage().reachable()) {
      throw new IOException("cannot read " + select.device());
    }
    return result;
  }
}
