package io.fabricwise.diagnosis.answer;

import io.fabricwise.diagnosis.loss.Scope;
import io.fabricwise.diagnosis.loss.tables.FlowClass;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.IpProtocol;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.rules.forwarding.HeaderSet;
import io.fabricwise.rules.forwarding.HeaderSpace;
import io.fabricwise.rules.forwarding.Ports;
import io.fabricwise.rules.forwarding.Protocols;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The replies that a pair's delivered packets call for. The reverse pair's traffic may be other
 * hosts' or another protocol's, so it cannot show that nobody waits for these.
 */
final class OwedReplies {
  private static final int LATEST_PACKETS = 10_000;

  /**
   * The replies to the packets that one switch recorded.
   *
   * @param whole whether it delivered no others in the window
   */
  private record Recorded(HeaderSet replies, boolean whole) {}

  private final History history;
  private final RackPair pair;
  private final Scope.Span window;
  private final Map<String, Recorded> bySwitch = new HashMap<>();

  OwedReplies(History history, RackPair pair, Scope.Span window) {
    this.history = history;
    this.pair = pair;
    this.window = window;
  }

  /** The headers of those branches of a way back that lose some of them. */
  HeaderSet among(List<Branch> lost, FlowClass back) {
    List<Recorded> recorded =
        back.src().switches().stream()
            .map(tor -> bySwitch.computeIfAbsent(tor, this::read))
            .toList();
    HeaderSet seen =
        recorded.stream().map(Recorded::replies).reduce(HeaderSet.NONE, HeaderSet::union);
    HeaderSet owed = Branch.sent(lost.stream().filter(it -> it.sent().overlaps(seen)).toList());
    // No connection works one way, so only a whole record of the packets excuses the loss of TCP.
    boolean whole = !seen.isEmpty() && recorded.stream().allMatch(Recorded::whole);
    HeaderSet tcp =
        HeaderSet.of(
            back.headers().within(new Protocols.One(IpProtocol.TCP), Ports.all()).stream()
                .toList());
    return !whole && onAnyPort(Branch.sent(lost)).contains(tcp) ? owed.union(tcp) : owed;
  }

  private Recorded read(String tor) {
    Result<Packet> packets =
        history.read(new Read.Packets(tor, pair, window.since(), window.until(), LATEST_PACKETS));
    List<HeaderSpace> reversed =
        packets.items().stream()
            .map(Packet::flow)
            .filter(flow -> flow.outcome() == Outcome.DELIVERED)
            .map(flow -> HeaderSpace.of(flow.header()))
            .map(sent -> sent.between(sent.destinations(), sent.sources()))
            .toList();
    return new Recorded(
        onAnyPort(HeaderSet.of(reversed)),
        packets.items().size() < LATEST_PACKETS
            && packets.coverage().unknownDuring(window.since(), window.until()).isEmpty());
  }

  private static HeaderSet onAnyPort(HeaderSet headers) {
    return HeaderSet.of(headers.parts().stream().map(it -> it.withPorts(Ports.all())).toList());
  }
}
