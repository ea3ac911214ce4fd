package io.fabricwise.recorder.upkeep;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.collect.Lists;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Value;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds on the addresses that packets between racks can be sent to: the racks' own, and what
 * switches rewrite those to. A table entry for any other address bears on no question.
 *
 * @param bounds for each family that is in use, the narrowest prefix that holds them all
 */
record Destinations(List<Prefix> bounds) {
  /** The key field that holds the addresses which an entry is for. */
  static final String FIELD = "dst";

  static final Destinations ANY = new Destinations(List.of(Prefix.ANY_V4, Prefix.ANY_V6));

  private static final int SELECTS_AT_ONCE = 128;

  /** As of any time that is still recorded. With no racks, nothing is ruled out. */
  static Destinations read(History history, List<String> devices) throws IOException {
    Read.Select racks =
        new Read.Select(
            Relations.INVENTORY_DEVICE, Relations.RACK, KeyFilter.ALL, 0, history.now());
    Destinations found = new Destinations(List.of()).with(history, List.of(racks), "prefix");
    if (found.bounds.isEmpty()) {
      return ANY;
    }
    for (Destinations searched = null; !found.equals(searched); ) {
      searched = found;
      found = found.with(history, found.rewrites(devices, history.now()), "to");
    }
    return found;
  }

  private List<Read.Select> rewrites(List<String> devices, long now) {
    List<Read.Select> selects = new ArrayList<>();
    for (Prefix bound : bounds) {
      KeyFilter filter = KeyFilter.ALL.overlaps(FIELD, bound);
      for (String device : devices) {
        selects.add(new Read.Select(device, Relations.REWRITE, filter, 0, now));
        selects.add(new Read.Select(device, Relations.FLOW, filter, 0, now));
      }
    }
    return selects;
  }

  /** Also holds the addresses in one field of all that the selects find. */
  private Destinations with(History history, List<Read.Select> selects, String field)
      throws IOException {
    List<Prefix> wider = new ArrayList<>(bounds);
    for (List<Read.Select> some : Lists.partition(selects, SELECTS_AT_ONCE)) {
      for (Result<StateRecord> result : history.<StateRecord>read(some)) {
        if (!result.coverage().reachable()) {
          throw new IOException("cannot read where packets may be sent");
        }
        for (StateRecord record : result.items()) {
          Prefix prefix = prefixOf(record.tuple().find(field));
          // A flow that leaves the destination alone says so with a length of 0.
          if (prefix != null
              && (prefix.length() > 0 || !record.tuple().relation().equals(Relations.FLOW))) {
            widen(wider, prefix);
          }
        }
      }
    }
    return new Destinations(wider);
  }

  private static void widen(List<Prefix> bounds, Prefix prefix) {
    for (int i = 0; i < bounds.size(); i++) {
      if (bounds.get(i).v6() == prefix.v6()) {
        while (!bounds.get(i).contains(prefix)) {
          bounds.set(i, bounds.get(i).withLength(bounds.get(i).length() - 1));
        }
        return;
      }
    }
    bounds.add(prefix);
  }

  /** Whether the value is a prefix, and no packet between racks can be sent to it. */
  boolean excludes(@Nullable Value value) {
    Prefix prefix = prefixOf(value);
    return prefix != null && prefix.length() > 0 && bounds.stream().noneMatch(prefix::overlaps);
  }

  private static @Nullable Prefix prefixOf(@Nullable Value value) {
    return value == null ? null : KeyFilter.prefixOf(value);
  }

  @JsonValue
  List<String> toJson() {
    return bounds.stream().map(Prefix::toString).toList();
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Destinations fromJson(List<String> json) {
    return new Destinations(json.stream().map(Prefix::parse).toList());
  }
}
