package io.fabricwise.simulator.capture;

import io.fabricwise.fuzz.FuzzSuite;
import io.fabricwise.fuzz.Target;
import java.util.List;

class CaptureFuzzTest extends FuzzSuite {
  @Override
  protected List<Target> targets() {
    return List.of(Target.of("capture", CaptureTest::read, CaptureTest::everyFormat));
  }
}
