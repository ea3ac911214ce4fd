package io.fabricwise.simulator.run.plan;

import io.fabricwise.simulator.scenario.Question;
import io.fabricwise.simulator.scenario.Span;
import java.util.List;

/**
 * One question of a run.
 *
 * @param givesWindow if false, the question's own is only what the recorder should default to
 * @param changes the ids of the changes that its truth rests on
 * @param truthWindow the window for which the question's truth is written
 */
public record Asking(
    Question question, Origin origin, boolean givesWindow, List<String> changes, Span truthWindow) {
  public static final double DEFAULT_WINDOW_SECONDS = 15 * 60;

  public enum Origin {
    SCRIPTED,
    LOAD
  }
}
