package io.fabricwise.diagnosis.replay;

/** What a replay assumes of the inputs that a key may or may not have seen. */
public sealed interface Timing {

  Timing PROMPT = new Prompt();
  Timing LATEST = new Latest();
  Timing EARLIEST = new Until(0);

  /** Every key that agrees with the rules is up to date. Only differences need be followed. */
  record Prompt() implements Timing {}

  /** Each key had seen as much as its record allows. */
  record Latest() implements Timing {}

  /** Each key had seen the inputs up to a time, or as nearly so as its record allows. */
  record Until(long time) implements Timing {}
}
