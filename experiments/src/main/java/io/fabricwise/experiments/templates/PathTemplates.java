package io.fabricwise.experiments.templates;

import io.fabricwise.model.Cause;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.codec.PacketBlockWriter;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.Hop;
import io.fabricwise.model.packet.Train;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * One switch's record of the packets that end there, with a template for each whole path. The
 * template cites every entry on the way and describes no hop, so its size is a lower bound.
 */
final class PathTemplates {
  private static final Tuple PATH = Tuple.of("path", Map.of(), Map.of());

  private final String device;
  private final TemplateBlocks stored;
  private final Function<RecordId, StateRecord> hopTemplates;
  private final Long2LongOpenHashMap seqs = new Long2LongOpenHashMap();
  private final PacketBlockWriter block = new PacketBlockWriter();

  PathTemplates(
      String device, TemplateBlocks stored, Function<RecordId, StateRecord> hopTemplates) {
    this.device = device;
    this.stored = stored;
    this.hopTemplates = hopTemplates;
  }

  /** Equal for flows with the same tree. */
  static long fingerprint(Flow flow) {
    long hash = 0;
    for (Hop hop : flow.path()) {
      hash = HashCommon.murmurHash3(hash + hop.template().device().hashCode());
      hash = HashCommon.murmurHash3(hash + hop.template().seq());
      for (long choice : hop.choices()) {
        hash = HashCommon.murmurHash3(hash + choice);
      }
    }
    return hash;
  }

  void add(Flow flow, Train train) {
    long next = seqs.size() + 1L;
    boolean isNew = seqs.putIfAbsent(fingerprint(flow), next) == 0;
    var id = new RecordId(device, 1, seqs.get(fingerprint(flow)));
    if (isNew) {
      List<Cause> entries = new ArrayList<>();
      for (Hop hop : flow.path()) {
        entries.addAll(hopTemplates.apply(hop.template()).causes());
        hop.choices().forEach(seq -> entries.add(hop.template().withSeq(seq)));
      }
      var template = new StateRecord(id, train.time(0), Op.TEMPLATE, PATH, "", entries, null);
      stored.add(device, RecordCodec.encode(template));
    }
    var path = List.of(new Hop(id, List.of()));
    block.add(new Flow(flow.pair(), flow.header(), path, flow.outcome()), train);
  }

  /** The size of the block of the packets added since the last one. */
  int sealBlock() {
    return block.seal().length;
  }
}
