package io.fabricwise.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fabricwise.cli.Backbone.Stated;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.codec.Json;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Loads the Stanford backbone as JSON Lines. Each seed then takes a pair that works, makes 21
 * changes of which one is bad, asks why, and undoes them all.
 */
class StanfordTest {
  private static final String DATA = "FABRICWISE_STANFORD";
  private static final int SEEDS = 100;
  private static final int DECOYS = 20;
  private static final int PORT = 443;

  @TempDir Path folder;
  private final Map<String, Long> seqs = new TreeMap<>();
  private final List<String> unsent = new ArrayList<>();
  private long time = Times.of(Instant.now()) - 24 * 3600 * Times.SECOND;
  private int pairsDrawn;
  private Backbone backbone;
  private ClusterApi api;

  @Test
  void theBadEntryIsNamedAmongTwentyChanges() throws Exception {
    if (System.getenv(DATA) == null) {
      System.err.println(
          "SKIPPED: set "
              + DATA
              + " to APKeep's networks/stanford folder to run the Stanford check");
    }
    assumeTrue(System.getenv(DATA) != null, DATA + " is not set");
    backbone = new Backbone(Path.of(System.getenv(DATA)));
    Shell shell = new Shell(folder);
    try {
      shell.run("cluster", "up").exits(0);
      api = ClusterApi.to(shell.cluster().folder());
      backbone.tuples.forEach(each -> write(Op.INSERT, each));
      shell
          .run("record", Files.write(folder.resolve("backbone.jsonl"), settled()).toString())
          .exits(0);

      Map<String, Integer> tally = new TreeMap<>();
      for (int seed = 1; seed <= SEEDS; seed++) {
        tally.merge(trial(seed), 1, Integer::sum);
      }
      System.out.printf(
          "Stanford: %d tuples on %d devices, %d racks, %d pairs drawn; %s%n",
          backbone.tuples.size(), seqs.size(), backbone.racks.size(), pairsDrawn, tally);
    } finally {
      shell.run("cluster", "down").exits(0);
    }
  }

  private String trial(int seed) {
    Random random = new Random(seed * 7919L);
    int src;
    int dst;
    do {
      pairsDrawn++;
      src = random.nextInt(backbone.racks.size());
      dst = random.nextInt(backbone.racks.size());
    } while (backbone.routersBetween(src, dst).size() < 2
        || why(src, dst, time - Times.SECOND).verdict() != Verdict.NO_FAULT);

    long since = time;
    List<String> routers = backbone.routersBetween(src, dst);
    Prefix to = backbone.racks.get(dst).dst();
    int badAt = random.nextInt(DECOYS + 1);
    String file = "change-" + seed + ".conf";
    Map<List<Object>, Runnable> undo = new LinkedHashMap<>();
    while (undo.size() <= DECOYS) {
      int hop = random.nextInt(routers.size());
      String router = routers.get(hop);
      Source line = new Source.Line(file, undo.size() + 1, "", "", "");
      boolean bad = undo.size() == badAt;
      Backbone.Route other =
          backbone.routes.get(router).get(random.nextInt(backbone.routes.get(router).size()));
      boolean removal = !bad && random.nextInt(4) == 0;
      Stated real = backbone.stated(other);
      Tuple tuple =
          removal
              ? real.tuple()
              : harm(
                  random,
                  backbone.racks.get(src).dst(),
                  bad ? to : other.dst(),
                  routers.get(hop == 0 ? hop : hop - 1),
                  hop == 0);
      if ((bad || !other.dst().overlaps(to)) && !undo.containsKey(List.of(router, tuple.key()))) {
        Stated change = new Stated(router, tuple, line);
        time += random.nextInt(1, 2_000) * Times.MILLISECOND;
        write(removal ? Op.DELETE : Op.INSERT, change);
        undo.put(
            List.of(router, tuple.key()),
            () -> write(removal ? Op.INSERT : Op.DELETE, removal ? real : change));
      }
    }
    send();
    Answer answer = why(src, dst, since);
    time += Times.SECOND;
    undo.values().forEach(Runnable::run);
    send();

    List<String> named =
        answer.causes().stream()
            .map(RootCause.Config.class::cast)
            .map(line -> line.file() + ":" + line.line())
            .toList();
    assertThat(answer.missing()).as("seed %d", seed).isEmpty();
    assertThat(named.stream().filter(line -> !line.startsWith("updates:")))
        .as("seed %d", seed)
        .containsExactly(file + ":" + (badAt + 1));
    return answer.loss().symptom().word()
        + (named.size() == 1 ? " alone" : " with a route that leads there");
  }

  /** An entry that loses some or all of the packets to a prefix. */
  private static Tuple harm(Random random, Prefix src, Prefix dst, String previous, boolean first) {
    Prefix part = dst.isAddress() || random.nextBoolean() ? dst : dst.upperHalf();
    return switch (random.nextInt(first ? 3 : 4)) {
      case 0 -> Backbone.route("pinned", part, "discard", "");
      case 1 -> Backbone.route("pinned", part, "next", "retired_rtr");
      case 2 ->
          Tuple.of(
              "acl",
              Map.of("name", "block", "priority", 10, "src", src, "dst", part, "port", 0),
              Map.of("action", "deny"));
      default -> Backbone.route("pinned", part, "next", previous);
    };
  }

  private Answer why(int src, int dst, long since) {
    Question question =
        Question.of("" + src, "" + dst)
            .during(Times.instant(since), Times.instant(time))
            .narrowed(PORT, null, null);
    return Json.read(api.why(question).join(), Answer.class);
  }

  private void write(Op op, Stated stated) {
    RecordId id = new RecordId(stated.device(), 1, seqs.merge(stated.device(), 1L, Long::sum));
    unsent.add(
        Json.write(new StateRecord(id, time, op, stated.tuple(), "", List.of(), stated.source())));
  }

  /** The waiting lines, and marks that show ten quiet seconds after them. */
  private List<String> settled() {
    time += 10 * Times.SECOND;
    List<String> lines = new ArrayList<>(unsent);
    unsent.clear();
    seqs.keySet()
        .forEach(
            device ->
                lines.add(
                    Json.write(
                        Map.of(
                            "device",
                            device,
                            "incarnation",
                            1,
                            "time",
                            Times.format(time),
                            "op",
                            "progress",
                            "after_seq",
                            seqs.get(device)))));
    return lines;
  }

  private void send() {
    List<String> lines = settled();
    assertThat(
            api.record(String.join("\n", lines).getBytes(StandardCharsets.UTF_8)).join().refusal())
        .isNull();
  }
}
