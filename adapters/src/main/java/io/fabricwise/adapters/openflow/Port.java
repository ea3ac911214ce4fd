package io.fabricwise.adapters.openflow;

import com.google.common.base.Ascii;

/**
 * A switch's port.
 *
 * @param sends whether what is output to it goes onto a working link
 * @param live whether groups that watch it use it
 * @param deaf whether it is set to drop what it receives
 * @param suspected whether only BFD, CFM or LACP finds it dead. The switch still outputs to it.
 * @param mute whether it is up and only set to send nothing
 */
record Port(
    String number,
    String name,
    boolean sends,
    boolean live,
    boolean deaf,
    boolean suspected,
    boolean mute,
    boolean exists) {
  /** OpenFlow has room for no more of a name. */
  static final int NAME_LENGTH = 15;

  /** A name as the switch reports it. */
  static String cut(String name) {
    return Ascii.truncate(name, NAME_LENGTH, "");
  }

  /** What a port does to packets. Several of its states may do the same. */
  record Passage(boolean sends, boolean takesGroups, boolean receives) {
    static final Passage NONE = new Passage(false, false, false);
  }

  Passage passage() {
    return new Passage(sends, live && (sends || mute), !deaf && (sends || mute));
  }

  Port gone() {
    return new Port(number, name, false, false, false, false, false, false);
  }
}
