package io.fabricwise.adapters.openflow;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

@SuppressWarnings("ByteBufferBackingArray")
class NewsTest {
  private final News news = new News();

  private void forwardWriteOf(int group) {
    Messages.read(ByteBuffer.wrap(new byte[24]).put(1, (byte) 32).putInt(20, group).array(), news);
  }

  @Test
  void aGroupThatIsWrittenTwiceInARoundHidesAState() {
    forwardWriteOf(1);
    forwardWriteOf(2);
    assertThat(news.hidesAState()).isFalse();

    forwardWriteOf(1);
    assertThat(news.hidesAState()).isTrue();
  }

  @Test
  void soDoesAFlowThatGoesAndComesBack() {
    Flow flow = new FlowSyntax(port -> port).flow("ip,actions=1").orElseThrow();
    news.flows.add(new News.Update(flow, true, false));
    assertThat(news.hidesAState()).isFalse();

    news.flows.add(new News.Update(flow, false, false));
    assertThat(news.hidesAState()).isTrue();
  }
}
