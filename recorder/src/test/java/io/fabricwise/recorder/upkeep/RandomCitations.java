package io.fabricwise.recorder.upkeep;

import io.fabricwise.model.Cause;
import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;

/**
 * An app that edits a few routes in bursts, in several spellings and across restarts, and two
 * switches that follow it with skewed clocks, citing it by key.
 */
final class RandomCitations {
  static final long LENGTH = 20 * Times.MINUTE;

  private static final List<List<String>> SPELLINGS =
      List.of(
          List.of("10.0.2.0/24", "10.0.2.1/24", "10.0.2.9/24"),
          List.of("10.0.3.1/32", "10.0.3.1"),
          List.of("2001:db8::/32", "2001:DB8:0::/32"));

  private record Change(long time, Op op, Tuple tuple, List<Cause> causes) {}

  final String app;
  final String tor;

  /** Its records arrive only after the sweeps. */
  final String lateTor;

  final Map<String, List<StateRecord>> records = new LinkedHashMap<>();
  private final Random random;
  private final double respelling;

  RandomCitations(long seed, long start) {
    random = new Random(new SplittableRandom(seed).nextLong());
    app = "app-" + seed;
    tor = "tor-" + seed;
    lateTor = "late-" + seed;
    respelling = oneOf(List.of(0.0, 0.1, 0.7));
    List<Change> edits = edits(start);
    records.put(app, numbered(app, edits));
    records.put(tor, numbered(tor, effects(edits)));
    records.put(lateTor, numbered(lateTor, effects(edits)));
  }

  private List<Change> edits(long start) {
    List<Change> edits = new ArrayList<>();
    for (long time = start; time < start + LENGTH - Times.MINUTE; ) {
      if (!edits.isEmpty() && random.nextInt(15) == 0) {
        edits.add(new Change(time, Op.RESTATED, Gaps.RESTATED, List.of()));
      }
      int key = random.nextInt(SPELLINGS.size());
      for (int burst = oneOf(List.of(1, 1, 2, 3, 5)); burst > 0; burst--) {
        time += random.nextLong(1, 2 * Times.SECOND);
        Op op = random.nextInt(4) == 0 ? Op.UNDERIVE : Op.DERIVE;
        edits.add(new Change(time, op, route(key, "isp-" + random.nextInt(3)), List.of()));
      }
      time += random.nextLong(1, Times.MINUTE);
    }
    return edits;
  }

  private List<Change> effects(List<Change> edits) {
    long lag = oneOf(List.of(10, 10, 700, 2_000, -200, -1_500)) * Times.MILLISECOND;
    List<Change> effects = new ArrayList<>();
    for (Change edit : edits) {
      if (edit.op().changesState() && random.nextInt(4) > 0) {
        int key = (int) edit.tuple().number("n");
        // Entries of many names, so that old ones stay.
        Map<String, ?> name = Map.of("n", key, "name", edit.time() / (3 * Times.MINUTE));
        Tuple entry = Tuple.of("entry", name, edit.tuple().valueFields());
        Cause cause = new Cause.ByKey(app, route(key, "").key());
        effects.add(new Change(edit.time() + lag, edit.op(), entry, List.of(cause)));
      }
    }
    return effects;
  }

  private Tuple route(int key, String via) {
    List<String> spellings = SPELLINGS.get(key);
    String dst = random.nextDouble() < respelling ? oneOf(spellings) : spellings.getFirst();
    return Tuple.of("route", Map.of("n", key, "dst", dst), Map.of("via", via));
  }

  private static List<StateRecord> numbered(String device, List<Change> changes) {
    List<StateRecord> all = new ArrayList<>();
    long incarnation = 1;
    long seq = 0;
    for (Change change : changes) {
      boolean restarts = change.op() == Op.RESTATED;
      incarnation += restarts ? 1 : 0;
      seq = restarts ? 1 : seq + 1;
      RecordId id = new RecordId(device, incarnation, seq);
      all.add(
          new StateRecord(
              id,
              change.time(),
              change.op(),
              change.tuple(),
              restarts ? "" : "r",
              change.causes(),
              null));
    }
    return all;
  }

  private <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
