package io.fabricwise.diagnosis.check;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.fabricwise.diagnosis.fabric.FabricView;
import io.fabricwise.diagnosis.fabric.Racks;
import io.fabricwise.diagnosis.read.SwitchChange;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.answer.CheckResult.Unknown;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A switch that a change makes a next hop gets packets that it has not been seen to pass. Its
 * tables do not show what a firewall or an unknown line would do to them.
 */
final class NewHops {
  private NewHops() {}

  static List<Unknown> unknownOn(
      FabricView view, long time, Racks racks, List<SwitchChange> changes) {
    SetMultimap<String, Prefix> sent = LinkedHashMultimap.create();
    for (SwitchChange change : changes) {
      Tuple entry = change.entry().tuple();
      boolean isMember = entry.relation().equals(Relations.MEMBER);
      String next = Objects.toString(entry.find(isMember ? "next" : "via"), "");
      if (change.adds() && view.coverage().containsKey(next)) {
        Value named = entry.find(isMember ? "group" : "dst");
        Prefix dst = named == null ? null : KeyFilter.prefixOf(named);
        sent.putAll(next, dst == null ? List.of(Prefix.ANY_V4, Prefix.ANY_V6) : List.of(dst));
      }
    }
    return sent.keySet().stream()
        .flatMap(
            next ->
                unmodelled(view, time, next)
                    .filter(entry -> mayStop(entry, sent.get(next), racks))
                    .map(entry -> new Unknown(next, String.valueOf(entry.find("text")))))
        .toList();
  }

  /** The switch's own, and those that another device lists for it. */
  private static Stream<Tuple> unmodelled(FabricView view, long time, String device) {
    Stream<String> listers =
        held(view, time, device, Relations.UNSEEN)
            .map(part -> Objects.toString(part.find(Relations.LISTED_ON), ""))
            .filter(name -> view.coverage().containsKey(name));
    return Stream.concat(Stream.of(device), listers)
        .distinct()
        .flatMap(each -> held(view, time, each, Relations.UNMODELLED));
  }

  private static Stream<Tuple> held(FabricView view, long time, String device, String relation) {
    return view
        .history()
        .read(Read.Select.at(device, relation, KeyFilter.ALL, time))
        .items()
        .stream()
        .filter(record -> record.op().adds())
        .map(StateRecord::tuple);
  }

  private static boolean mayStop(Tuple entry, Set<Prefix> dsts, Racks racks) {
    boolean acts =
        Value.of(true).equals(entry.find(Relations.SELECTIVE))
            || Value.of("routes").equals(entry.find(Relations.ACTS_ON));
    Stream<Prefix> taken =
        entry.find("prefix") instanceof Prefix limit && entry.find(Relations.BY_SOURCE) == null
            ? dsts.stream().filter(limit::overlaps)
            : dsts.stream();
    return acts
        && taken.anyMatch(dst -> racks.ends().stream().anyMatch(it -> it.prefix().overlaps(dst)));
  }
}
