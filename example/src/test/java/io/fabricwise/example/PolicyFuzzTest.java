package io.fabricwise.example;

import io.fabricwise.fuzz.FuzzSuite;
import io.fabricwise.fuzz.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

class PolicyFuzzTest extends FuzzSuite {
  @Override
  protected List<Target> targets() throws IOException {
    Fabric fabric = Fabric.of(4, 2);
    String sample = Files.readString(Path.of("policy.txt"));
    return List.of(Target.ofText("policy", text -> Policy.parse("fuzzed", text, fabric), sample));
  }
}
