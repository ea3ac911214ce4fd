package io.fabricwise.diagnosis.loss;

import io.fabricwise.diagnosis.loss.counts.Use;
import io.fabricwise.diagnosis.read.Known;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.model.Tuple;
import io.fabricwise.rules.forwarding.HeaderSet;
import io.fabricwise.rules.forwarding.HeaderSpace;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * What a replay may lose, and still end a loss.
 *
 * @param sites where it may end
 * @param headers those that nobody misses there
 * @param unproven those of them that are only supposed to be unused, with what would tell
 * @param anyFilter whether it may end at any deny too
 * @param use what the traffic shows of a part of the lost headers
 */
public record Harmless(
    Set<Site> sites,
    HeaderSet headers,
    List<Known<HeaderSet>> unproven,
    boolean anyFilter,
    Function<HeaderSet, Known<Use>> use) {
  /** For one leak by itself. A deny that an undo uncovers is another loss. */
  static Harmless beside(Set<Site> others) {
    return new Harmless(others, HeaderSet.NONE, List.of(), true, _ -> Known.fully(Use.UNKNOWN));
  }

  /**
   * A port that no host uses is taken to be unused also by one whose packets a fault keeps from the
   * deny, unless that fault is shown to drop such packets.
   *
   * @param lost the headers of the loss that is to end
   */
  static Harmless of(
      List<Branch> unused, List<Branch> used, HeaderSet lost, Function<HeaderSet, Known<Use>> use) {
    HeaderSet shown = Branch.sent(unused);
    HeaderSet supposed = forAllHosts(unused).minus(forAllHosts(used));
    List<Known<HeaderSet>> unproven = new ArrayList<>();
    for (HeaderSpace part : supposed.parts()) {
      HeaderSet hidden = new HeaderSet(List.of(part)).intersection(lost).minus(shown);
      Known<Use> its = use.apply(hidden);
      if (its.value() == Use.IN_USE) {
        supposed = supposed.minus(hidden);
      } else if (!its.lacks().isEmpty()) {
        unproven.add(new Known<>(hidden, its.lacks()));
      }
    }
    return new Harmless(
        unused.stream().map(Branch::site).collect(Collectors.toSet()),
        supposed.union(shown),
        unproven,
        false,
        use);
  }

  private static HeaderSet forAllHosts(List<Branch> denies) {
    List<HeaderSpace> parts = new ArrayList<>();
    for (Branch deny : denies.stream().filter(Branch::isFiltered).toList()) {
      Tuple entry = deny.last().matched().getLast().tuple();
      deny.sent().parts().stream()
          .filter(part -> !part.isEveryService())
          .forEach(part -> parts.add(part.between(entry.prefix("src"), entry.prefix("dst"))));
    }
    return HeaderSet.of(parts);
  }
}
