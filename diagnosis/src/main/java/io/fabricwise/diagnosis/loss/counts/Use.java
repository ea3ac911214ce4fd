package io.fabricwise.diagnosis.loss.counts;

/** Whether a pair sends packets with some headers. */
public enum Use {
  /** Packets with some of them were lost. */
  IN_USE,
  /**
   * Plenty of the pair's packets went by since they were first lost, or some if they always were,
   * and none had one of them.
   */
  UNUSED,
  UNKNOWN
}
