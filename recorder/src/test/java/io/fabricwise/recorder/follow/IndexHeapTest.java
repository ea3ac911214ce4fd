package io.fabricwise.recorder.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.index.ForwardingFilter;
import io.fabricwise.diagnosis.index.ForwardingIndex;
import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.recorder.SmallHeap;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Offered far more than fits, the forwarding index keeps its limit, by the measured heap. */
@Timeout(600)
class IndexHeapTest {
  private static final long LIMIT = 24 << 20;

  /** For the classes that are loaded on the way. */
  private static final long SLACK = 1 << 20;

  enum Tables {
    ROUTES_OF_THEIR_OWN,
    LONG_REMARKS,
    LONG_KEYS,
    LONG_ACTIONS,
    FILTERS_THAT_PAIRS_SHARE
  }

  @ParameterizedTest
  @EnumSource
  void itIsChargedForAllThatItKeeps(Tables tables, @TempDir Path folder) throws Exception {
    SmallHeap.passes(IndexHeapTest.class, folder, tables.name());
  }

  public static void main(String[] args) {
    Tables tables = Tables.valueOf(args[1]);
    assertThat(recordsOf(tables, 0)).isNotEmpty();
    long before = SmallHeap.used();
    ForwardingIndex index = new ForwardingIndex(LIMIT);
    index.reset(new ForwardingFilter(List.of(Prefix.parse("10.0.0.0/8"))));
    for (int device = 1; device <= 400; device++) {
      index.restart("tor-" + device, 0, recordsOf(tables, device));
      assertThat(index.bytes()).isLessThanOrEqualTo(LIMIT);
      if (device % 100 == 0) {
        assertThat(SmallHeap.used() - before).isBetween(index.bytes() / 2, index.bytes() + SLACK);
      }
    }
  }

  private static List<StateRecord> recordsOf(Tables tables, int device) {
    return IntStream.rangeClosed(1, 250)
        .mapToObj(
            seq ->
                new StateRecord(
                    new RecordId("tor-" + device, 1, seq),
                    1,
                    Op.INSERT,
                    tuple(tables, device, seq),
                    "",
                    List.of(),
                    null))
        .toList();
  }

  private static Tuple tuple(Tables tables, int device, int seq) {
    int n = 256 * (tables == Tables.FILTERS_THAT_PAIRS_SHARE ? device / 2 : device) + seq;
    Prefix dst = Prefix.v4(0x0a000000 + n, 32);
    String wide = "—" + "x".repeat(1000) + n;
    return switch (tables) {
      case ROUTES_OF_THEIR_OWN -> route(dst, "r" + n, "up", "");
      case LONG_REMARKS -> route(dst, "r" + n, "up", wide);
      case LONG_KEYS -> route(dst, wide, "up", "");
      case LONG_ACTIONS -> route(dst, "r", wide, "");
      case FILTERS_THAT_PAIRS_SHARE ->
          Tuple.of("acl", Map.of("name", wide, "dst", dst), Map.of("action", "deny"));
    };
  }

  private static Tuple route(Prefix dst, String name, String via, String description) {
    return Tuple.of(
        "route",
        Map.of("table", "main", "dst", dst, "name", name),
        Map.of("action", "next", "via", via, "description", description));
  }
}
