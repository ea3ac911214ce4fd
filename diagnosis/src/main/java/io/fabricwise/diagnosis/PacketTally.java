package io.fabricwise.diagnosis;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.Header;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.PacketId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * So many packets of one interval that a diagnosis cannot tell apart. It may read 200,000, and goes
 * only by their addresses, service and outcome, so saved evidence keeps no more.
 */
record PacketTally(long interval, Header header, Outcome outcome, int packets) {

  static Result<PacketTally> of(Result<Packet> found) {
    Multiset<PacketTally> alike = LinkedHashMultiset.create();
    for (Packet packet : found.items()) {
      Header its = packet.flow().header();
      alike.add(
          new PacketTally(
              packet.time() - Math.floorMod(packet.time(), Counts.INTERVAL_MICROS),
              new Header(its.src(), its.dst(), its.protocol(), 0, its.dstPort()),
              packet.flow().outcome(),
              1));
    }
    return new Result<>(
        alike.elementSet().stream().map(each -> each.times(alike.count(each))).toList(),
        found.coverage());
  }

  private PacketTally times(int count) {
    return new PacketTally(interval, header, outcome, count);
  }

  /** Stand-ins for the packets that a read found. */
  static Result<Packet> packets(Read.Packets read, Result<PacketTally> saved) {
    List<Packet> all = new ArrayList<>();
    for (PacketTally tally : saved.items()) {
      Flow flow = new Flow(read.pair(), tally.header, List.of(), tally.outcome);
      Packet packet = new Packet(new PacketId(read.device(), 1, 1, 0), tally.interval, 0, 0, flow);
      all.addAll(
          Collections.nCopies(Math.clamp(tally.packets, 0, read.limit() - all.size()), packet));
    }
    return new Result<>(all, saved.coverage());
  }
}
