package io.fabricwise.simulator.scenario;

import java.util.List;

/** Questions that arrive on a Poisson schedule, whether or not earlier ones are answered. */
public record QuestionLoad(
    int askers,
    double perSecond,
    Span between,
    double faultyShare,
    double defaultWindowShare,
    double longWindowShare,
    List<Storm> storms) {
  public static final QuestionLoad NONE =
      new QuestionLoad(1, 0, new Span(0, 0), 0, 0, 0, List.of());

  /** Many questions at once about different pairs that one incident hits. */
  public record Storm(double at, int questions, double overSeconds, String incident) {}
}
