package io.fabricwise.adapters.openflow;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@SuppressWarnings("ByteBufferBackingArray")
class NewsTest {
  private final News news = new News();

  private Optional<Flow> held = Optional.empty();

  private static Port port(boolean sends, boolean live) {
    return new Port("1", "p", sends, live, false, sends && !live, false, true);
  }

  private boolean hidesAState() {
    return news.hidesAState(_ -> held, _ -> Optional.of(port(true, true)));
  }

  @Test
  void aPortHidesAStateIfItFlapsButNotOnItsWayDown() {
    news.ports.add(port(true, false));
    news.ports.add(port(false, false));
    assertThat(hidesAState()).isFalse();

    news.ports.add(port(true, true));
    assertThat(hidesAState()).isTrue();
  }

  private void forwardWriteOf(int group) {
    Messages.read(ByteBuffer.wrap(new byte[24]).put(1, (byte) 32).putInt(20, group).array(), news);
  }

  @Test
  void aGroupThatIsWrittenTwiceInARoundHidesAState() {
    forwardWriteOf(1);
    forwardWriteOf(2);
    assertThat(hidesAState()).isFalse();

    forwardWriteOf(1);
    assertThat(hidesAState()).isTrue();
  }

  @Test
  void soDoesAFlowThatGoesAndComesBack() {
    Flow flow = new FlowSyntax(port -> port).flow("ip,actions=1").orElseThrow();
    held = Optional.of(flow);
    news.flows.add(new News.Update(flow, true, false));
    assertThat(hidesAState()).isFalse();

    news.flows.add(new News.Update(flow, false, false));
    assertThat(hidesAState()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"+drop -drop, true", "+drop +1, true", "+1 +1, false", "-1 -1, false"})
  void andAnyFlowThatHadTwoStates(String updates, boolean hides) {
    for (String update : updates.split(" ", -1)) {
      Flow flow =
          new FlowSyntax(port -> port).flow("ip,actions=" + update.substring(1)).orElseThrow();
      news.flows.add(new News.Update(flow, update.startsWith("-"), false));
    }

    assertThat(hidesAState()).isEqualTo(hides);
  }
}
