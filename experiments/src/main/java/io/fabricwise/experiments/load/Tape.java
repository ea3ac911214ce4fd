package io.fabricwise.experiments.load;

import io.fabricwise.model.Cause;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.codec.PacketBlock;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.Hop;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Kind;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;

/** The state records of one simulated run, and proofs among them whose vertices are known. */
public final class Tape {
  public static final int PROOFS = 1_000;

  /** A tenth of Tallgrass. */
  private static final int CHANGES_A_SECOND = Tallgrass.CHANGES_A_SECOND / 10;

  /** Packets are not on the tape. They are sent for their templates, which are state records. */
  private static final double TRAFFIC = 0.002;

  private static final int PAST_SECONDS = 10;
  private static final int LARGE_VERTICES = 300;
  private static final int LARGE_DEVICES = 40;
  private static final String ROOTS = "proofs";

  public record Proof(RecordId root, Set<RecordId> vertices) {
    public long devices() {
      return vertices.stream().map(RecordId::device).distinct().count();
    }
  }

  private final Map<String, List<StateRecord>> byDevice = new HashMap<>();
  private final Map<String, String> names = new HashMap<>();
  private final List<StateRecord> records = new ArrayList<>();
  private final List<Flow> flows = new ArrayList<>();
  private final int pastRecords;
  private final List<Proof> practice;
  private final List<Proof> small;
  private final List<Proof> large;

  /** Simulates the past, and then this many seconds more. */
  public Tape(int seconds) throws IOException {
    var fabric = new Tallgrass(Tallgrass.withSmallTables(TRAFFIC), this::take);
    for (int i = 0; i < PAST_SECONDS; i++) {
      fabric.playSecond(CHANGES_A_SECOND);
    }
    Collections.shuffle(flows, new Random(1));
    practice = proofs(LARGE_VERTICES, LARGE_DEVICES);
    small = proofs(1, 1);
    large = proofs(LARGE_VERTICES, LARGE_DEVICES);
    pastRecords = records.size();
    for (int i = 0; i < seconds; i++) {
      fabric.playSecond(CHANGES_A_SECOND);
      flows.clear();
    }
    records.subList(0, pastRecords).sort(Comparator.comparingLong(StateRecord::time));
    records.subList(pastRecords, records.size()).sort(Comparator.comparingLong(StateRecord::time));
  }

  private void take(Batch batch) {
    String device = names.computeIfAbsent(batch.getDevice(), name -> name);
    for (int i = 0; i < batch.getEntriesCount(); i++) {
      long seq = batch.getFirstSeq() + i;
      byte[] entry = batch.getEntries(i).toByteArray();
      if (batch.getKind() == Kind.KIND_STATE) {
        add(RecordCodec.decode(new RecordId(device, batch.getIncarnation(), seq), entry));
      } else if (batch.getKind() == Kind.KIND_PACKETS) {
        var stream = new StreamId(device, batch.getIncarnation(), StreamKind.PACKETS);
        PacketBlock.read(stream, seq, entry).stream()
            .map(Packet::flow)
            .distinct()
            .forEach(flows::add);
      }
    }
  }

  private void add(StateRecord record) {
    byDevice.computeIfAbsent(record.device(), _ -> new ArrayList<>()).add(record);
    records.add(record);
  }

  /** Each root cites the paths of as few flows as reach the size. No flow is used twice. */
  private List<Proof> proofs(int vertices, int devices) {
    List<Proof> proofs = new ArrayList<>();
    while (proofs.size() < PROOFS) {
      var root = new RecordId(ROOTS, 1, byDevice.getOrDefault(ROOTS, List.of()).size() + 1);
      Set<RecordId> cited = new LinkedHashSet<>();
      var proof = new Proof(root, new HashSet<>());
      while (proof.vertices().size() < vertices || proof.devices() < devices) {
        for (Hop hop : flows.removeLast().path()) {
          cited.add(hop.template());
          hop.choices().forEach(seq -> cited.add(hop.template().withSeq(seq)));
        }
        close(cited, proof.vertices());
      }
      proof.vertices().add(root);
      add(
          new StateRecord(
              root,
              Tallgrass.START + PAST_SECONDS * Times.SECOND,
              Op.DERIVE,
              Tuple.of("proof", Map.of("number", root.seq()), Map.of()),
              "paths",
              List.copyOf(cited),
              null));
      proofs.add(proof);
    }
    return proofs;
  }

  private void close(Collection<RecordId> from, Set<RecordId> seen) {
    for (Deque<RecordId> open = new ArrayDeque<>(from); !open.isEmpty(); ) {
      RecordId id = open.pop();
      if (seen.add(id)) {
        open.addAll(causes(get(id)));
      }
    }
  }

  /** The simulator's devices always cite by id. */
  public static List<RecordId> causes(StateRecord record) {
    return record.causes().stream().map((Cause cause) -> (RecordId) cause).toList();
  }

  public StateRecord get(RecordId id) {
    return Objects.requireNonNull(byDevice.get(id.device())).get((int) id.seq() - 1);
  }

  public List<String> devices() {
    return byDevice.keySet().stream().sorted().toList();
  }

  /** The first state and ten seconds, which hold every proof. In order of time. */
  public List<StateRecord> past() {
    return records.subList(0, pastRecords);
  }

  /** What comes after the past, in order of time. */
  public List<StateRecord> live() {
    return records.subList(pastRecords, records.size());
  }

  /** Large proofs for warming up. */
  public List<Proof> practice() {
    return practice;
  }

  /** One packet's tree each. */
  public List<Proof> small() {
    return small;
  }

  /** At least 300 vertices on 40 devices each. */
  public List<Proof> large() {
    return large;
  }
}
