package io.fabricwise.adapters.frr;

import static io.fabricwise.model.Checks.check;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Resources;
import io.fabricwise.adapters.bmp.AdjRibIn;
import io.fabricwise.adapters.bmp.BmpMessage;
import io.fabricwise.adapters.config.ConfigSource;
import io.fabricwise.adapters.config.ConfigWatcher;
import io.fabricwise.adapters.fpm.Fib;
import io.fabricwise.adapters.fpm.KernelTable;
import io.fabricwise.adapters.inventory.Inventory;
import io.fabricwise.agent.Agent;
import io.fabricwise.diagnosis.Diagnoser;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.MemoryHistory;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.GZIPInputStream;

/** Plays what resources/frr/record.sh heard from four real routers, in virtual time. */
final class RecordedFabric {
  private static final Inventory INVENTORY =
      Inventory.parse(
          "fabric.txt",
          """
          rack 0 10.0.0.0/24 a
          rack 1 10.0.1.0/24 b
          link a:x x:a
          link a:y y:a
          link b:x x:b
          link b:y y:b
          """
              .getBytes(UTF_8));

  private record Sent(String router, String feed, byte[] bytes) {}

  final MemoryHistory history = new MemoryHistory();
  private final Iterator<Map.Entry<String, List<Sent>>> steps;
  private final Agent agent;
  private final Fabric fabric;
  private final ConfigWatcher watcher;
  private final List<ConfigSource.Edit> edits = new ArrayList<>();
  private final Map<String, AdjRibIn> ribs = new HashMap<>();
  private final Map<String, KernelTable> listings = new HashMap<>();
  private long now = Times.parse("2027-01-04T10:00:00Z");
  private Instant lastStep = Times.instant(now);

  RecordedFabric(String recording) throws IOException {
    steps = read(recording).entrySet().iterator();
    agent = Agent.into(history, now);
    Fabric.describe(agent.device("inventory"), INVENTORY);
    fabric = new Fabric(agent, INVENTORY, () -> now * 1000);
    List<Sent> first = steps.next().getValue();
    first.stream().filter(sent -> sent.feed().equals("conf")).forEach(this::save);
    watcher = PaperFabric.watch(agent, fabric, INVENTORY.switches().keySet(), edits);
    connect(first);
  }

  private static Map<String, List<Sent>> read(String recording) throws IOException {
    Map<String, List<Sent>> steps = new LinkedHashMap<>();
    try (InputStream in = new GZIPInputStream(Resources.getResource(recording).openStream())) {
      List<Sent> step = new ArrayList<>();
      for (String line : new String(in.readAllBytes(), UTF_8).lines().toList()) {
        String[] words = line.split(" ", -1);
        if (words[0].equals("step")) {
          step = new ArrayList<>();
          steps.put(words[1], step);
        } else {
          step.add(new Sent(words[0], words[1], Base64.getDecoder().decode(words[2])));
        }
      }
    }
    return steps;
  }

  private void connect(List<Sent> first) throws IOException {
    Map<String, Fib> tables = new LinkedHashMap<>();
    for (Sent sent : first) {
      DataInputStream in = FeedsTest.stream(sent.bytes());
      if (sent.feed().equals("bmp")) {
        AdjRibIn rib = new AdjRibIn(agent.device(sent.router() + ".bmp"));
        ribs.put(sent.router(), rib);
        play(sent);
        fabric.attach(sent.router(), rib);
      } else if (sent.feed().equals("routes")) {
        tables.put(sent.router(), Fib.of(KernelTable.read(in)));
      }
    }
    tables.forEach((router, fib) -> fabric.attach(router, fib, agent.device(router)));
    settle();
  }

  private void save(Sent file) {
    ConfigSource.Revision revision = new ConfigSource.Revision("r" + now, "ops");
    edits.add(new ConfigSource.Edit(file.router() + ".conf", file.bytes(), revision));
  }

  private void play(Sent sent) throws IOException {
    String router = sent.router();
    if (sent.feed().equals("conf")) {
      save(sent);
      fabric.configure(watcher.poll(), watcher.lookedAt());
    } else if (sent.feed().equals("routes")) {
      list(router, KernelTable.read(FeedsTest.stream(sent.bytes())));
    } else {
      for (DataInputStream in = FeedsTest.stream(sent.bytes()); in.available() > 0; ) {
        fabric.apply(router, requireNonNull(ribs.get(router)), BmpMessage.read(in));
      }
    }
  }

  private void list(String router, KernelTable table) {
    listings.put(router, table);
    fabric.advance(router, table, now, now);
    agent.device(router).vouchThrough(fabric.recordedThrough(router, now));
  }

  /** Plays every step up to this one. */
  RecordedFabric through(String name) throws IOException {
    for (String played = ""; !played.equals(name); ) {
      Map.Entry<String, List<Sent>> step = steps.next();
      lastStep = Times.instant(now);
      agent.advanceTo(now += Times.MILLISECOND);
      for (Sent sent : step.getValue()) {
        if (!sent.feed().equals("routes")) {
          play(sent);
        }
      }
      fabric.tick();
      // As on real routers, the listings come last.
      agent.advanceTo(now += 100 * Times.MILLISECOND);
      for (Sent sent : step.getValue()) {
        if (sent.feed().equals("routes")) {
          play(sent);
        }
      }
      settle();
      played = step.getKey();
    }
    return this;
  }

  private void settle() throws IOException {
    for (int i = 0; i < 100; i++) {
      fabric.tick();
      agent.advanceTo(now += 100 * Times.MILLISECOND);
      fabric.configure(watcher.poll(), watcher.lookedAt());
      new TreeMap<>(listings).forEach(this::list);
    }
    check(agent.flush(Duration.ofSeconds(30)), "the history refused a record");
  }

  /** From rack 0 to rack 1, since just before the last step. */
  Answer why() {
    return new Diagnoser().why(history, Question.of("0", "1").during(lastStep, null));
  }
}
