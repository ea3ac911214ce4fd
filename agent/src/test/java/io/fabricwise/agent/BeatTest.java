package io.fabricwise.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Times;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three agents, each with a clock of its own, are polled as their own threads would. */
class BeatTest {
  private final FakeCluster cluster = new FakeCluster(5);
  private final List<Device> devices =
      IntStream.range(0, 3)
          .mapToObj(i -> cluster.open(cluster.agent(new AgentOptions()), "tor-" + i))
          .toList();

  private void keepTheBeat() {
    cluster.run(Times.SECOND);
    Map<Agent, Long> dueAt = new HashMap<>();
    cluster.poller =
        agent -> {
          if (cluster.ticks >= dueAt.getOrDefault(agent, 0L)) {
            var unused = agent.pollOnTheBeat();
            dueAt.put(agent, cluster.ticks + Beat.microsToNextPoll(agent.now()));
          }
        };
  }

  @Test
  void busyAgentsSendTogetherEveryTenMilliseconds() {
    keepTheBeat();
    Set<Long> moments = new HashSet<>();
    for (int i = 0; i < 1000; i++) {
      int serial = i;
      devices.forEach(device -> device.insert(Samples.entry(serial, serial), null));
      cluster.stateFrames.clear();
      cluster.step();
      if (!cluster.stateFrames.isEmpty()) {
        moments.add(cluster.ticks);
      }
    }

    assertThat(moments).hasSizeBetween(95, 130);
    assertThat(devices).allMatch(device -> device.acknowledgedSeq() > 975);
  }

  @ParameterizedTest
  @CsvSource({"14, 100", "15, 50", "29, 50", "30, 25", "5000, 25"})
  void slowRoundsComeLessOften(long roundMillis, int framesInASecond) {
    int frames = 0;
    for (long now = 0, sentAt = -Times.SECOND; now < Times.SECOND; now += Beat.POLL_EVERY) {
      if (!Beat.rests(now, now - sentAt, roundMillis * Times.MILLISECOND)) {
        frames++;
        sentAt = now;
      }
    }

    assertThat(frames).isEqualTo(framesInASecond);
  }

  @Test
  void aLoneChangeWaitsForOnePollOnly() {
    keepTheBeat();
    for (int i = 0; i < 10; i++) {
      cluster.run(31 * Times.MILLISECOND);
      cluster.stateFrames.clear();
      devices.get(0).insert(Samples.entry(i, i), null);

      cluster.run(Beat.POLL_EVERY + Times.MILLISECOND);

      assertThat(cluster.stateFrames).isNotEmpty();
    }
  }
}
