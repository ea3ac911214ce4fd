package io.fabricwise.adapters.sflow;

import io.fabricwise.fuzz.FuzzSuite;
import io.fabricwise.fuzz.Target;
import java.nio.ByteBuffer;
import java.util.List;

class SflowFuzzTest extends FuzzSuite {
  @Override
  protected List<Target> targets() {
    return List.of(
        Target.of(
            "sflow",
            bytes -> Datagram.read(ByteBuffer.wrap(bytes)),
            () -> List.of(SflowTest.DATAGRAM)));
  }
}
