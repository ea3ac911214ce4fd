package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.micros;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.PacketId;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** A history without a span of one of a device's streams. Times are a {@link TinyFabric}'s. */
final class Withheld implements History {
  private final MemoryHistory whole;
  private final MemoryHistory changes = new MemoryHistory();
  private final String device;
  private final StreamKind stream;
  private final long from;
  private final long to;
  private final UnaryOperator<Coverage> admit;

  private Withheld(
      MemoryHistory whole,
      String device,
      StreamKind stream,
      long from,
      long to,
      UnaryOperator<Coverage> admit) {
    this.whole = whole;
    this.device = device;
    this.stream = stream;
    this.from = from;
    this.to = to;
    this.admit = admit;
    for (StateRecord it : whole.export(device)) {
      long time = hides(it.time()) ? to : it.time();
      if (time != Long.MAX_VALUE) {
        changes.add(
            new StateRecord(
                it.id(), time, it.op(), it.tuple(), it.rule(), it.causes(), it.source()));
      }
    }
    for (Coverage.Life life : whole.coverage(device, StreamKind.STATE).lives()) {
      changes.mark(
          new StreamId(device, life.incarnation(), StreamKind.STATE),
          life.began(),
          life.completeThrough());
    }
  }

  /** Counts and packets of {@code [from, to)} are shed. Changes are restated at its end. */
  static History gap(MemoryHistory whole, String device, StreamKind stream, int from, int to) {
    return new Withheld(
        whole,
        device,
        stream,
        micros(from),
        micros(to),
        known -> known.withGap(micros(from), micros(to)));
  }

  /** Nothing has arrived from this second on. */
  static History late(MemoryHistory whole, String device, StreamKind stream, int from) {
    return new Withheld(
        whole, device, stream, micros(from), Long.MAX_VALUE, known -> known.upTo(micros(from) - 1));
  }

  static History expiredPackets(MemoryHistory whole, String device, int before) {
    return expired(whole, device, StreamKind.PACKETS, before);
  }

  static History expiredCounts(MemoryHistory whole, String device, int before) {
    return expired(whole, device, StreamKind.COUNTS, before);
  }

  private static History expired(
      MemoryHistory whole, String device, StreamKind stream, int before) {
    return new Withheld(
        whole, device, stream, 0, micros(before), known -> known.withFloor(micros(before)));
  }

  private boolean hides(long time) {
    return from <= time && time < to;
  }

  private boolean keeps(Object item) {
    return switch (item) {
      case Counts.PairRow row -> !hides(row.from());
      case Counts.TransitRow row -> !hides(row.from());
      case Packet packet -> !hides(packet.time());
      default -> true;
    };
  }

  private History source(String of, StreamKind kind) {
    return of.equals(device) && kind == stream && kind == StreamKind.STATE ? changes : whole;
  }

  @Override
  public long now() {
    return whole.now();
  }

  @Override
  public Map<RecordId, Lookup<StateRecord>> records(Collection<RecordId> ids) {
    Map<RecordId, Lookup<StateRecord>> found = new LinkedHashMap<>();
    ids.forEach(id -> found.putAll(source(id.device(), StreamKind.STATE).records(List.of(id))));
    return found;
  }

  @Override
  public <T> List<Result<T>> read(List<? extends Read<? extends T>> reads) {
    return reads.stream().map(this::<T>readOne).toList();
  }

  private <T> Result<T> readOne(Read<? extends T> read) {
    Result<T> all = source(read.device(), read.stream()).<T>read(List.of(read)).getFirst();
    return read.device().equals(device) && read.stream() == stream
        ? new Result<>(
            all.items().stream().filter(this::keeps).toList(), admit.apply(all.coverage()))
        : all;
  }

  @Override
  public Lookup<Packet> packet(PacketId id) {
    return whole.packet(id);
  }
}
