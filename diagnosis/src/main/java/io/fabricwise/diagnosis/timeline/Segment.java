package io.fabricwise.diagnosis.timeline;

/**
 * A span {@code [from, to)} in which a class of headers had one fate.
 *
 * @param to {@link Timeline#OPEN} if it lasts as long as the timeline
 */
public record Segment(long from, long to, Fate fate, Start start) {
  /** How far its {@code from} dates its loss. */
  public enum Start {
    /** What it loses beyond the segment before, it began to lose just then. */
    SEEN,
    /** That may have begun during the segment before, whose tables were not known. */
    UNSEEN,
    /** Nor is it known that the rest of its loss goes on from before. */
    ANEW
  }
}
