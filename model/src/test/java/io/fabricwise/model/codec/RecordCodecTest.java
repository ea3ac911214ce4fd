package io.fabricwise.model.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Shape;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
  private static final String LINE =
      """
      {"device":"app-acl","incarnation":2,"seq":7,"time":"2027-01-04T10:00:00.000002Z","op":"derive",\
      "relation":"wanted","key":{"dst":"2001:db8::/32","host":"10.0.0.1","name":"größe 租户"},\
      "value":{"big":123456789012345678901234567890,"none":null,"on":true,"ports":[53,[443]],"sloppy":"10.0.0.1/8","weight":0.10,"x":{"a":1,"b":[2]}},\
      "rule":"place","causes":["config/1/1",{"device":"tor-1","relation":"route","key":{"dst":"10.0.0.0/8"}}],\
      "source":{"file":"acl.conf","line":12,"author":"ops"}}""";

  private static StateRecord read(String line) {
    return RecordJson.record(Json.parse(line));
  }

  @Test
  void everyKindOfValueComesBackFromBytesAsItWasWritten() {
    StateRecord record = read(LINE);

    StateRecord decoded = RecordCodec.decode(record.id(), RecordCodec.encode(record));

    assertThat(decoded).isEqualTo(record);
    assertThat(Json.write(decoded)).isEqualTo(LINE);
  }

  @Test
  void fieldOrderAndTimeZoneMakeNoDifference() {
    String reordered =
        LINE.replace("{\"a\":1,\"b\":[2]}", "{\"b\":[2],\"a\":1}")
            .replace(
                "\"dst\":\"2001:db8::/32\",\"host\":\"10.0.0.1\"",
                "\"host\":\"10.0.0.1\",\"dst\":\"2001:db8::/32\"")
            .replace("10:00:00.000002Z", "15:30:00.000002+05:30");

    assertThat(RecordCodec.encode(read(reordered))).isEqualTo(RecordCodec.encode(read(LINE)));
  }

  @Test
  void mistakesAreNamed() {
    assertThatThrownBy(() -> read(LINE.replace("\"causes\"", "\"cuases\"")))
        .hasMessage("unknown field 'cuases'");
    assertThatThrownBy(() -> read(LINE.replace("\"seq\":7", "\"seq\":0")))
        .hasMessageContaining("'seq'");
    assertThatThrownBy(() -> read(LINE.replace("config/1/1", "config/1")))
        .hasMessageContaining("not a record id");
    assertThatThrownBy(() -> read(LINE.replace("app-acl", "a/b"))).hasMessageContaining("no slash");
    assertThatThrownBy(() -> read(LINE + "}")).isInstanceOf(BadInputException.class);
  }

  @Test
  void theQuickCheckAgreesWithDecodingWhicheverByteIsDamaged() {
    RecordId id = new RecordId("tor-1", 1, 1);
    Tuple route =
        Tuple.of(
            "route",
            Map.of("dst", "10.3.0.0/16"),
            Map.of(
                "via",
                List.of("agg-1", 7),
                "up",
                true,
                "note",
                "10.3.0.0 16",
                "net",
                "2001:db8::/48",
                "host",
                "fd00::d/128"));
    byte[] whole =
        RecordCodec.encode(new StateRecord(id, 1, Op.DERIVE, route, "rule", List.of(id), null));
    assertThat(PlainRecord.shapeOf(whole, whole.length)).isEqualTo(route.shape());

    for (int change = 0; change < 256 * whole.length; change++) {
      byte[] bytes = whole.clone();
      bytes[change / 256] = (byte) change;
      assertThat(unlessRefused(() -> RecordCodec.check(bytes)))
          .isEqualTo(unlessRefused(() -> RecordCodec.decode(id, bytes).tuple().shape()));
    }
  }

  private static Optional<Shape> unlessRefused(Supplier<Shape> read) {
    try {
      return Optional.of(read.get());
    } catch (BadInputException refused) {
      return Optional.empty();
    }
  }

  @Property(tries = 20_000)
  void damagedBytesAreRefusedUnlessTheyAreTheOneFormOfAnotherRecord(
      @ForAll int position, @ForAll byte replacement) {
    StateRecord record = read(LINE);
    byte[] bytes = RecordCodec.encode(record);
    bytes[Math.floorMod(position, bytes.length)] = replacement;

    StateRecord decoded;
    try {
      decoded = RecordCodec.decode(record.id(), bytes);
    } catch (BadInputException refused) {
      return;
    }
    assertThat(RecordCodec.encode(decoded)).isEqualTo(bytes);
  }
}
