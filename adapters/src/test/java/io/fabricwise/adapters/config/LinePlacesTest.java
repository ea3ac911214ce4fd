package io.fabricwise.adapters.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.adapters.frr.FrrDialect;
import io.fabricwise.agent.Agent;
import io.fabricwise.diagnosis.lists.NearbyLines;
import io.fabricwise.model.Source;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Listing;
import io.fabricwise.model.history.MemoryHistory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinePlacesTest {
  private final MemoryHistory history = new MemoryHistory();
  private final Agent agent = Agent.into(history, Times.parse("2027-01-04T10:00:00Z"));
  private final List<ConfigSource.Edit> unread = new ArrayList<>();
  private final ConfigSource source =
      new ConfigSource() {
        @Override
        public List<Edit> edits() {
          List<Edit> edits = List.copyOf(unread);
          unread.clear();
          return edits;
        }

        @Override
        public Look lastLook() {
          return new Look(null, true);
        }

        @Override
        public void close() {}
      };
  private final ConfigWatcher watcher;

  LinePlacesTest() throws IOException {
    watcher =
        ConfigWatcher.begin(
            () -> agent.device("config"), source, new FrrDialect(Set.of("r1")), agent::now);
  }

  /** Returns the time of the edit. */
  private long save(List<String> lines) throws IOException {
    agent.advanceTo(agent.now() + Times.SECOND);
    long time = agent.now();
    byte[] content = String.join("\n", lines).getBytes(UTF_8);
    unread.add(new ConfigSource.Edit("r1.conf", content, new ConfigSource.Revision("r", "ops")));
    watcher.poll();
    agent.advanceTo(time + Times.SECOND);
    watcher.poll();
    assertThat(agent.flush(Duration.ofSeconds(30))).isTrue();
    return time;
  }

  private void assertShown(List<String> lines, int line, long time) {
    Listing listing = NearbyLines.of(history, "config", "r1.conf", line, Times.instant(time));

    assertThat(listing.missing()).isEmpty();
    assertThat(listing.records())
        .map(each -> each.source() instanceof Source.Line at ? at.line() + " " + at.text() : "")
        .isEqualTo(
            IntStream.rangeClosed(Math.max(1, line - 3), Math.min(lines.size(), line + 3))
                .filter(number -> !lines.get(number - 1).equals("!"))
                .mapToObj(number -> number + " " + lines.get(number - 1).strip())
                .toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void aLinesNeighboursAreThoseThatTheFileHadThen(int seed) throws IOException {
    Random random = new Random(seed);
    List<String> forms =
        List.of(
            "!", "drop", " permit any", "acl a%d", " mtu %d", "ip route 10.%d.0.0/16 blackhole");
    List<String> lines = new ArrayList<>();
    Map<Long, List<String>> versions = new LinkedHashMap<>();
    for (int step = 0; step < 120; step++) {
      if (random.nextInt(3) > 0 || lines.isEmpty()) {
        String form = forms.get(random.nextInt(forms.size()));
        lines.add(random.nextInt(lines.size() + 1), form.formatted(step));
      } else {
        String taken = lines.remove(random.nextInt(lines.size()));
        if (random.nextBoolean()) {
          lines.add(random.nextInt(lines.size() + 1), taken);
        }
      }
      if (random.nextInt(3) == 0) {
        versions.put(save(lines), List.copyOf(lines));
      }
    }

    versions.forEach(
        (time, then) ->
            IntStream.rangeClosed(1, then.size()).forEach(line -> assertShown(then, line, time)));
  }

  @Test
  void moreShiftsThanOneRecordHoldsComeAndGo() throws IOException {
    List<String> tight = IntStream.range(0, 2_500).mapToObj(i -> "mtu " + i).toList();
    List<String> spaced = tight.stream().flatMap(line -> List.of("!", line).stream()).toList();
    save(tight);

    long spacedAt = save(spaced);
    long tightAt = save(tight);

    for (int line : List.of(1, 1_000, 2_400)) {
      assertShown(spaced, 2 * line, spacedAt);
      assertShown(tight, line, tightAt);
    }
  }
}
