package io.fabricwise.recorder.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.history.Forgotten;
import org.junit.jupiter.api.Test;

class StubTest {
  @Test
  void whatASweepForgotIsParsedOnceForAllItsRuns() {
    Forgotten routes = Forgotten.parse("route=100.0.0.0/8 0@50");
    Stub first = new Stub(10, 3, 77, 40, routes, 0);
    Stub ofAnotherStream = new Stub(10, 3, 77, 40, Forgotten.parse("acl=192.0.0.0/8 0@50"), 0);
    Stub second = new Stub(20, 9, 78, 40, routes, 4);

    Stub readFirst = Stub.read(first.entry());
    assertThat(Stub.read(ofAnotherStream.entry())).isEqualTo(ofAnotherStream);
    Stub readSecond = Stub.read(second.entry());

    assertThat(readFirst).isEqualTo(first);
    assertThat(readSecond).isEqualTo(second);
    assertThat(readSecond.forgotten()).isSameAs(readFirst.forgotten());
  }
}
