package io.fabricwise.adapters.frr;

import io.fabricwise.diagnosis.Diagnoser;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import java.io.IOException;
import java.lang.management.ManagementFactory;

/** What a fabric of LEAVES by SPINES costs to record, and to ask about, in memory. */
public final class FabricBenchmark {
  private FabricBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    int leaves = Integer.parseInt(arguments[0]);
    int spines = Integer.parseInt(arguments[1]);
    for (String fault : new String[] {"prefix-list", "network", "blackhole"}) {
      PaperFabric fabric = new PaperFabric(leaves, spines);
      long start = cpuMillis();
      fabric.start();
      long loaded = cpuMillis() - start;
      Prefix rack = fabric.rack("leaf-1");
      switch (fault) {
        case "prefix-list" -> {
          fabric.add("leaf-0", "ip prefix-list RACKS seq 5 deny " + rack);
          fabric.drop("leaf-0", rack);
        }
        case "network" -> {
          fabric.remove("leaf-1", " network " + rack);
          fabric.withdraw(rack, "leaf-1");
        }
        default -> {
          fabric.add("spine-0", "ip route " + rack + " blackhole");
          fabric.set("spine-0", rack, Frames.blackhole(rack, Frames.STATIC));
        }
      }
      fabric.why();
      start = cpuMillis();
      Answer answer = new Diagnoser().why(fabric.history, Question.of("0", "1"));
      System.out.printf(
          "%s: %d records in %d ms; why in %d ms: %s, %d cause, missing %s%n",
          fault,
          fabric.history.devices().stream()
              .mapToInt(name -> fabric.history.export(name).size())
              .sum(),
          loaded,
          cpuMillis() - start,
          answer.verdict(),
          answer.causes().size(),
          answer.missing());
    }
  }

  private static long cpuMillis() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1_000_000;
  }
}
