package io.fabricwise.diagnosis.answer;

import static io.fabricwise.diagnosis.loss.tables.ProtocolTables.REST;

import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.loss.tables.ProtocolTables;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.diagnosis.trace.TableSource;
import io.fabricwise.diagnosis.trace.Trace;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.HeaderSet;
import io.fabricwise.rules.forwarding.HeaderSpace;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A trace ends at a deny of one protocol. The others go on, and may be lost behind it.
 *
 * @param lost where they are
 * @param arriving the stopped headers of which some path delivers the protocols that no deny names
 */
record OtherProtocols(List<Branch> lost, HeaderSet arriving) {
  static final OtherProtocols NONE = new OtherProtocols(List.of(), HeaderSet.NONE);

  /** The places that lose packets of which a trace says that they arrive, as they do by TCP. */
  static List<Answer.Unseen> hidden(List<PathHistory> paths, long moment) {
    List<Answer.Unseen> hidden = new ArrayList<>();
    for (PathHistory path : paths) {
      if (path.flow().from() > moment || moment >= path.flow().to()) {
        continue;
      }
      Set<Site> traced =
          path.at(moment).failing().stream().map(Branch::site).collect(Collectors.toSet());
      TableSource tables = new ProtocolTables(REST, path.tablesAt(moment), _ -> {});
      for (Branch branch : path.flow().tracer(tables).trace().failing()) {
        if (!traced.contains(branch.site())) {
          hidden.add(
              new Answer.Unseen(
                  List.of(branch.last().device()),
                  "whether anything but TCP is sent as %s, since it would be lost there"
                      .formatted(branch.headers()),
                  "ask about all ports"));
        }
      }
    }
    return hidden;
  }

  /** What becomes of the packets that these branches stop for one protocol. */
  static OtherProtocols behind(List<Branch> branches, List<PathHistory> paths, long moment) {
    HeaderSet stopped =
        Branch.sent(branches.stream().filter(each -> each.onlyProtocol().isPresent()).toList());
    if (stopped.isEmpty()) {
      return NONE;
    }
    Set<Site> own = branches.stream().map(Branch::site).collect(Collectors.toSet());
    List<Branch> lost = new ArrayList<>();
    List<HeaderSpace> arriving = new ArrayList<>();
    for (PathHistory path : paths) {
      Set<Site> ofOtherLosses =
          path.flow().tracer(path.tablesAt(moment)).trace().failing().stream()
              .map(Branch::site)
              .filter(site -> !own.contains(site))
              .collect(Collectors.toSet());
      // Each trace adds the protocols whose denies it comes across.
      SequencedSet<String> protocols = new LinkedHashSet<>(List.of(REST));
      for (int i = 0; i < protocols.size(); i++) {
        String protocol = List.copyOf(protocols).get(i);
        TableSource tables = new ProtocolTables(protocol, path.tablesAt(moment), protocols::add);
        Trace trace = path.flow().tracer(tables).trace();
        for (Branch branch : trace.failing()) {
          if (!ofOtherLosses.contains(branch.site()) && branch.sent().overlaps(stopped)) {
            lost.add(branch.narrowedTo(branch.sent().intersection(stopped)));
          }
        }
        if (protocol.equals(REST)) {
          HeaderSet delivered = trace.sentTo(way -> way.outcome() == Outcome.DELIVERED);
          arriving.addAll(delivered.intersection(stopped).parts());
        }
      }
    }
    return new OtherProtocols(lost, HeaderSet.of(arriving));
  }
}
