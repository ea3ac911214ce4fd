package io.fabricwise.rules.forwarding;

/** Where a packet is routed: a switch, and one of its routing tables. */
public record Location(String device, String vrf) {
  /** The VRF of an entry that names none. */
  public static final String DEFAULT_VRF = "default";

  public static Location of(String device) {
    return new Location(device, DEFAULT_VRF);
  }
}
