package io.fabricwise.diagnosis.answer;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.Entry;
import io.fabricwise.rules.forwarding.EntryCheck;
import io.fabricwise.rules.forwarding.EntryFields;
import io.fabricwise.rules.forwarding.HeaderSpace;
import io.fabricwise.rules.forwarding.Location;
import io.fabricwise.rules.forwarding.Pipeline;
import io.fabricwise.rules.forwarding.Ports;
import io.fabricwise.rules.forwarding.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The route that a switch takes for an address in the default VRF, filters and rewrites aside.
 *
 * @param route the last that the lookup meets; if it meets none, the one that was removed last
 * @param doubts why the switch may take another
 */
record RouteMatch(Optional<Tuple.Key> route, List<Reason> doubts) {
  static RouteMatch find(History history, String device, Prefix address, long time) {
    KeyFilter covering = KeyFilter.ALL.overlaps("dst", address);
    List<Result<StateRecord>> read =
        history.read(
            List.of(
                new Read.Select(device, Relations.ROUTE, covering, time, time, true),
                Read.Select.at(device, Relations.MEMBER, KeyFilter.ALL, time)));
    List<StateRecord> routes =
        read.getFirst().items().stream()
            .filter(each -> EntryFields.vrf(each.tuple()).equals(Location.DEFAULT_VRF))
            .toList();
    List<Entry> live =
        Stream.concat(routes.stream(), read.getLast().items().stream())
            .filter(each -> each.op().adds())
            .map(Entry::of)
            .toList();
    List<Reason> doubts = new ArrayList<>();
    read.forEach(each -> each.coverage().unseenDuring(time, time).ifPresent(doubts::add));
    if (live.stream().anyMatch(each -> EntryCheck.isUnusual(each.tuple()))) {
      doubts.add(Reason.UNMODELLED);
    }
    Optional<Tuple> removed =
        routes.reversed().stream()
            .filter(each -> each.op().removes())
            .map(StateRecord::tuple)
            .findFirst();
    return new RouteMatch(lastMet(device, address, live).or(() -> removed).map(Tuple::key), doubts);
  }

  private static Optional<Tuple> lastMet(String device, Prefix address, List<Entry> live) {
    Tables tables =
        (relation, _) ->
            live.stream().filter(each -> each.tuple().relation().equals(relation)).toList();
    HeaderSpace packets = new HeaderSpace(address.withLength(0), address, Ports.all());
    Decision way = Pipeline.standard().explore(device, packets, tables).getFirst();
    return way.entries().reversed().stream()
        .map(Entry::tuple)
        .filter(each -> each.relation().equals(Relations.ROUTE))
        .findFirst();
  }
}
