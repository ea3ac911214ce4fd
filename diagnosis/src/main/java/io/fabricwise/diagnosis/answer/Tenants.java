package io.fabricwise.diagnosis.answer;

import com.google.common.collect.SortedSetMultimap;
import com.google.common.collect.TreeMultimap;
import io.fabricwise.diagnosis.loss.Scope;
import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.model.answer.Answer;
import java.util.List;

/** Signs that a question may be about a tenant's packets, which are not traced. */
final class Tenants {
  private Tenants() {}

  /** By name. It reads nothing: the trace has passed over these entries. */
  static List<Answer.OtherVrf> vrfs(List<PathHistory> paths, Scope.Span window) {
    SortedSetMultimap<String, String> devices = TreeMultimap.create();
    paths.forEach(path -> devices.putAll(path.otherVrfs(window.since(), window.until())));
    return devices.keySet().stream()
        .limit(BlindSpots.LISTED)
        .map(vrf -> new Answer.OtherVrf(vrf, List.copyOf(devices.get(vrf))))
        .toList();
  }

  /** An overlay's addresses fall to the rack of the outside, whose switch they never meet. */
  static List<Answer.Unseen> overlay(Scope scope) {
    return scope.paths().paths().stream()
        .map(PathHistory::flow)
        .filter(flow -> flow.src().number() == flow.dst().number())
        .filter(flow -> flow.src().prefix().length() == 0 && flow.dst().prefix().length() == 0)
        .limit(1)
        .map(
            flow ->
                new Answer.Unseen(
                    flow.src().switches(),
                    "the way between two addresses that are in no rack but the outside. An overlay is not traced",
                    "if they are a tenant's, ask about the racks of their hosts, with protocol udp and port 4789 for VXLAN"))
        .toList();
  }
}
