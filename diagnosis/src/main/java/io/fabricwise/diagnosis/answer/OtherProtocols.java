package io.fabricwise.diagnosis.answer;

import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Probe;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.diagnosis.trace.TableSource;
import io.fabricwise.model.Relations;
import io.fabricwise.rules.forwarding.Entry;
import io.fabricwise.rules.forwarding.HeaderSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A trace ends at a deny of one protocol. The others go on, and may be lost behind it. */
final class OtherProtocols {
  /** Stands for every protocol that no deny names. */
  private static final String REST = "";

  private OtherProtocols() {}

  /** Where the packets that these branches stop for one protocol are lost for the others. */
  static List<Branch> lostBehind(List<Branch> branches, List<PathHistory> paths, long moment) {
    HeaderSet stopped =
        Branch.sent(branches.stream().filter(each -> each.onlyProtocol().isPresent()).toList());
    if (stopped.isEmpty()) {
      return List.of();
    }
    Set<Site> own = branches.stream().map(Branch::site).collect(Collectors.toSet());
    List<Branch> lost = new ArrayList<>();
    for (PathHistory path : paths) {
      Set<Site> ofOtherLosses =
          path.flow().tracer(path.tablesAt(moment)).trace().failing().stream()
              .map(Branch::site)
              .filter(site -> !own.contains(site))
              .collect(Collectors.toSet());
      // Each trace adds the protocols whose denies it comes across.
      List<String> protocols = new ArrayList<>(List.of(REST));
      for (int i = 0; i < protocols.size(); i++) {
        TableSource tables = new TablesFor(protocols.get(i), path.tablesAt(moment), protocols);
        for (Branch branch : path.flow().tracer(tables).trace().failing()) {
          if (!ofOtherLosses.contains(branch.site()) && branch.sent().overlaps(stopped)) {
            lost.add(branch.narrowedTo(branch.sent().intersection(stopped)));
          }
        }
      }
    }
    return lost;
  }

  /** The tables without the denies of other protocols, which are added to {@code met}. */
  private record TablesFor(String protocol, TableSource all, List<String> met)
      implements TableSource {
    @Override
    public void load(List<Probe> probes) {
      all.load(probes);
    }

    @Override
    public @Nullable List<Entry> atHand(Probe probe) {
      List<Entry> entries = all.atHand(probe);
      return entries == null ? null : entries.stream().filter(this::applies).toList();
    }

    private boolean applies(Entry entry) {
      String only = Objects.toString(entry.tuple().find(Relations.ONLY_PROTOCOL), REST);
      if (!met.contains(only)) {
        met.add(only);
      }
      return only.equals(REST) || only.equals(protocol);
    }
  }
}
