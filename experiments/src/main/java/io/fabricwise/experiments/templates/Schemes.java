package io.fabricwise.experiments.templates;

import static io.fabricwise.experiments.load.Figures.print;
import static java.util.Objects.requireNonNull;

import io.fabricwise.experiments.load.Tallgrass;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.codec.BlockHeader;
import io.fabricwise.model.codec.PacketBlock;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.Train;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Kind;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Plays Tallgrass at its full rates, and records the same packets under each scheme. The rivals
 * keep their templates where a packet ends, so they are run on a sample of those switches.
 */
public final class Schemes {
  private static final int ONE_IN = 8;

  private final Map<String, Long2ObjectOpenHashMap<byte[]>> hopTemplates = new HashMap<>();
  private final Map<String, PathTemplates> switches = new HashMap<>();
  private final TemplateBlocks hops = new TemplateBlocks();
  private final TemplateBlocks paths = new TemplateBlocks();
  private final ResetOnUpdate everyChange = new ResetOnUpdate(Tallgrass.CHANGES_A_SECOND);
  private final ResetOnUpdate everySecond = new ResetOnUpdate(1);
  private final List<Batch> sample = new ArrayList<>();
  private long packets;

  private Schemes() {}

  public static void run(int seconds) {
    var schemes = new Schemes();
    var fabric = new Tallgrass(Tallgrass.full(), schemes::take);
    for (int second = 1; second <= seconds; second++) {
      fabric.playSecond(Tallgrass.CHANGES_A_SECOND);
      schemes.report(second);
    }
  }

  private void take(Batch batch) {
    String device = batch.getDevice();
    for (int i = 0; i < batch.getEntriesCount(); i++) {
      byte[] entry = batch.getEntries(i).toByteArray();
      if (batch.getKind() == Kind.KIND_PACKETS) {
        packets += BlockHeader.read(entry).count();
      } else if (batch.getKind() == Kind.KIND_STATE && RecordCodec.op(entry) == Op.TEMPLATE) {
        hops.add(device, entry);
        hopTemplates
            .computeIfAbsent(device, _ -> new Long2ObjectOpenHashMap<>())
            .put(batch.getFirstSeq() + i, entry);
      }
    }
    // Kept for the end of the second, by when all their templates have arrived.
    if (batch.getKind() == Kind.KIND_PACKETS && HashCommon.mix(device.hashCode()) % ONE_IN == 0) {
      sample.add(batch);
    }
  }

  private StateRecord hopTemplate(RecordId id) {
    return RecordCodec.decode(id, requireNonNull(hopTemplates.get(id.device())).get(id.seq()));
  }

  private void report(int second) {
    double sampled = 0;
    long hopBlocks = 0;
    long pathBlocks = 0;
    for (Batch batch : sample) {
      var stream = new StreamId(batch.getDevice(), 1, StreamKind.PACKETS);
      PathTemplates rival =
          switches.computeIfAbsent(
              batch.getDevice(), device -> new PathTemplates(device, paths, this::hopTemplate));
      for (var entry : batch.getEntriesList()) {
        List<Packet> block = PacketBlock.read(stream, 1, entry.toByteArray());
        recordAgain(block, rival);
        sampled += block.size();
        hopBlocks += entry.size();
        pathBlocks += rival.sealBlock();
      }
    }
    print("second %d: %d packets, %.0f sampled", second, packets, sampled);
    line("hop", hops.takeCount() / (double) packets, hops, hopBlocks / sampled);
    line("path", paths.takeCount() / sampled, paths, pathBlocks / sampled);
    line("reset on each change", everyChange.takeTrees() / sampled, paths, pathBlocks / sampled);
    line("reset each second", everySecond.takeTrees() / sampled, paths, pathBlocks / sampled);
    sample.clear();
    packets = 0;
  }

  @SuppressWarnings("ReferenceEquality") // The packets of a train share one Flow.
  private void recordAgain(List<Packet> block, PathTemplates rival) {
    var train = new Train();
    for (int next = 0; next < block.size(); train.clear()) {
      Flow flow = block.get(next).flow();
      while (next < block.size() && block.get(next).flow() == flow) {
        Packet packet = block.get(next++);
        train.add(packet.time(), packet.length(), packet.ipId());
      }
      rival.add(flow, train);
      everyChange.add(PathTemplates.fingerprint(flow), train);
      everySecond.add(PathTemplates.fingerprint(flow), train);
    }
  }

  private void line(String scheme, double forEachPacket, TemplateBlocks stored, double blockBytes) {
    print(
        "  %s: %.0f templates of %.1f B; %.2f B a packet, %.2f of them in blocks",
        scheme,
        forEachPacket * packets,
        stored.bytesEach(),
        blockBytes + forEachPacket * stored.bytesEach(),
        blockBytes);
  }
}
