package io.fabricwise.diagnosis.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.read.TableIndex;
import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OwnRoutesTest {
  private static final List<Prefix> PREFIXES =
      Stream.of(
              "10.0.1.0/24",
              "10.0.1.128/25",
              "10.0.2.0/24",
              "10.0.0.0/16",
              "0.0.0.0/0",
              "a00:100::/24",
              "fd00:0:0:1::/64",
              "fd00:0:0:1::1/128")
          .map(Prefix::parse)
          .toList();

  private final Budget budget = new Budget(1L << 30);
  private final RouteDictionary dictionary = new RouteDictionary(budget);
  private final SharedTuples shared = new SharedTuples(budget);

  /** C3300. */
  @Test
  void aRerouteThatIsNamedAfterOneSwitchsLineTakesTensOfBytes() {
    long before = budget.used();
    long tables = 0;
    for (int tor = 0; tor < 100; tor++) {
      RouteTable table = new RouteTable(dictionary, shared, 1);
      for (int rack = 0; rack < 500; rack++) {
        Tuple route = route(Prefix.v4(0x0a000000 + 256 * rack, 24), "te.conf:" + tor, rack % 4, 0);
        table.add(record("tor-" + tor, Op.INSERT, route), 2L * rack);
        table.add(record("tor-" + tor, Op.DELETE, route), 2L * rack + 1);
      }
      tables += table.bytes();
    }

    assertThat((tables + budget.used() - before) / (100 * 500)).isLessThan(64);
    assertThat(dictionary.passing(KeyFilter.ALL.overlaps("dst", PREFIXES.getFirst()))).isEmpty();
  }

  /** The first switch to have a key keeps it as its own, and the second has it numbered. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void theyReadAsNumberedOnesDoAlsoAfterATrimOrASnapshot(int seed) {
    Random random = new Random(seed);
    RouteTable own = new RouteTable(dictionary, shared, 1);
    RouteTable numbered = new RouteTable(dictionary, shared, 1);
    // A page declines spans from before its first route, and one of a host is always in a page.
    StateRecord host = record("first", Op.INSERT, route(PREFIXES.getLast(), "r0", 0, 0));
    List.of(own, numbered).forEach(table -> table.add(host, 0));
    long trimmed = 0;
    for (long now = 1; now < 1500; now++) {
      Tuple route = route(prefix(random), "r" + random.nextInt(3), random.nextInt(2), now);
      Op op = random.nextInt(3) == 0 ? Op.DELETE : Op.INSERT;
      own.add(record("first", op, route), now);
      numbered.add(record("second", op, route), now);
      if (random.nextInt(200) == 0) {
        trimmed = Math.max(trimmed, now - 30);
        own.dropBefore(trimmed);
      } else if (random.nextInt(200) == 0) {
        own = copyOf(own);
      }
      long since = random.nextLong(trimmed, now + 1);
      long until = since + random.nextInt(20);
      boolean opens = random.nextBoolean();
      var select =
          new Read.Select("", "route", KeyFilter.ALL.overlaps("dst", prefix(random)), since, until);
      List<List<String>> seen = new ArrayList<>();
      for (RouteTable table : List.of(own, numbered)) {
        List<TableIndex.Version> found = new ArrayList<>();
        assertThat(table.select(select, opens, found)).isTrue();
        assertThat(table.all(since, until, opens, found)).isTrue();
        seen.add(found.stream().map(it -> describe(it, since)).sorted().toList());
      }
      assertThat(seen.getFirst()).as("%s", select).isEqualTo(seen.getLast());
      var steady = numbered.steady(select.filter(), since, until);
      if (steady != null) {
        assertThat(own.steady(select.filter(), since, until))
            .hasSameSizeAs(steady)
            .containsAll(steady);
      } else {
        assertThat(own.steady(select.filter(), since, until)).isNull();
      }
    }
  }

  @Test
  void aSharedRouteTakesTheShortWayOnASwitchWithManyOfItsOwn() {
    RouteTable first = new RouteTable(dictionary, shared, 1);
    RouteTable second = new RouteTable(dictionary, shared, 1);
    Tuple route = route(PREFIXES.getFirst(), "routing", 0, 0);
    first.add(record("first", Op.INSERT, route), 1);
    second.add(record("second", Op.INSERT, route), 1);
    for (int line = 0; line < 1000; line++) {
      second.add(record("second", Op.INSERT, route(PREFIXES.get(2), "te.conf:" + line, 0, 0)), 2);
    }
    int name = OwnRoutes.nameHash(route);
    int slot = dictionary.find(route).number;

    assertThat(second.addShared(name, slot, RouteDictionary.ABSENT, 3)).isTrue();
    // The first switch has this key as its own.
    assertThat(first.addShared(name, slot, RouteDictionary.ABSENT, 3)).isFalse();
  }

  private RouteTable copyOf(RouteTable table) {
    var snapshot = new Snapshot.Writer(dictionary);
    table.write(snapshot);
    RouteTable copy = new RouteTable(dictionary, shared, 1);
    assertThat(copy.read(new Snapshot.Reader(snapshot.out.toBytes(), dictionary))).isTrue();
    return copy;
  }

  /** An opening version has any earlier time, and a removal any values. */
  private static String describe(TableIndex.Version version, long since) {
    Tuple route = version.entry().tuple();
    return Math.max(since, version.time()) + " " + (version.adds() ? route : route.key());
  }

  private static Prefix prefix(Random random) {
    return PREFIXES.get(random.nextInt(PREFIXES.size()));
  }

  private static Tuple route(Prefix dst, String name, int via, long tag) {
    return Tuple.of(
        "route",
        Map.of("table", "pinned", "dst", dst, "name", name),
        Map.of("action", "next", "via", "agg-" + via, "tag", tag));
  }

  private static StateRecord record(String device, Op op, Tuple route) {
    return new StateRecord(new RecordId(device, 1, 1), 1, op, route, "", List.of(), null);
  }
}
