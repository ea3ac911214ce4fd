package io.fabricwise.simulator.hosts;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** How one type of value travels between shares. */
public record Codec<T>(BiConsumer<Wire.Out, T> writer, Function<Wire.In, T> reader) {
  public static final Codec<Call.Nothing> NOTHING =
      new Codec<>((_, _) -> {}, _ -> Call.Nothing.NOTHING);
  public static final Codec<Long> NUMBER = new Codec<>(Wire.Out::signed, Wire.In::signed);
  public static final Codec<Boolean> TRUTH =
      new Codec<>((out, truth) -> out.unsigned(truth ? 1 : 0), in -> in.unsigned() == 1);
  public static final Codec<Double> SECONDS =
      new Codec<>(
          (out, seconds) -> out.signed(Double.doubleToLongBits(seconds)),
          in -> Double.longBitsToDouble(in.signed()));
  public static final Codec<String> TEXT = new Codec<>(Wire.Out::text, Wire.In::text);
  public static final Codec<byte[]> BYTES = new Codec<>(Wire.Out::bytes, Wire.In::bytes);
  public static final Codec<RecordId> ID =
      new Codec<>(Wire.Out::cause, in -> (RecordId) in.cause());

  /** For messages that are too rare for their cost to matter. */
  public static <T> Codec<T> json(Class<T> type) {
    return new Codec<>(
        (out, value) -> out.text(Json.write(value)), in -> Json.read(in.bytes(), type));
  }

  public void write(Wire.Out out, T value) {
    writer.accept(out, value);
  }

  public T read(Wire.In in) {
    return reader.apply(in);
  }

  public Codec<List<T>> list() {
    return new Codec<>(
        (out, items) -> {
          out.unsigned(items.size());
          items.forEach(item -> write(out, item));
        },
        in -> {
          int count = in.count();
          List<T> items = new ArrayList<>(count);
          for (int i = 0; i < count; i++) {
            items.add(read(in));
          }
          return items;
        });
  }
}
