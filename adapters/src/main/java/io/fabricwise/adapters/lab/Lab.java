package io.fabricwise.adapters.lab;

import io.fabricwise.client.ClusterFolder;
import io.fabricwise.model.answer.Question;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** A small fabric of real programs, with a seeded fault. It needs a public, empty constructor. */
public interface Lab {
  /** A program, by name on the path or by absolute path, and the Debian package that has it. */
  record Need(String program, String debianPackage) {}

  /** Beyond what {@link Bench} needs. */
  List<Need> needs();

  /**
   * Builds the fabric, records it, and breaks it. Everything keeps running until the bench closes.
   *
   * @return the question to ask, once pings have failed and the fault has had time to show
   */
  Question run(Bench bench, ClusterFolder cluster, long seed, Consumer<String> progress)
      throws IOException, InterruptedException;
}
