package io.fabricwise.agent;

/**
 * What a change does when the agent's memory is full. Packets and counts have given way by then.
 */
public enum WhenFull {
  /** The call waits for room. */
  BLOCK,
  /**
   * The call throws {@link RefusedException}, and the device must not make the change.
   *
   * <p>No call then waits, and nothing is lost. It is off because the caller must be able to put a
   * change off. Choose it where the caller can. The gain was not measured. No journal entry covers
   * it.
   */
  REFUSE,
  /**
   * For a device that cannot wait: the change is left out, inside a recorded gap.
   *
   * <p>No call then waits or fails. It is off because it loses history. Choose it only where a wait
   * would harm the network. The gain was not measured. See
   * journal/bugs/L09-restated-drop-cites-later-version.md.
   */
  DROP
}
