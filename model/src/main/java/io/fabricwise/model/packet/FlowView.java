package io.fabricwise.model.packet;

import io.fabricwise.model.RecordId;
import java.util.Arrays;
import java.util.List;

/**
 * A {@link Flow} as its writer reads it. A caller with millions of flows a second can show each
 * from its own arrays, and reuse them once the call returns.
 */
public interface FlowView {
  RackPair pair();

  Header header();

  Outcome outcome();

  int hops();

  NumberedName device(int hop);

  long incarnation(int hop);

  /** The seq of the hop's template. */
  long template(int hop);

  /** How many {@link Hop#choices} the hop has. */
  int choices(int hop);

  long choice(int hop, int index);

  default Hop hop(int hop) {
    Long[] choices = new Long[choices(hop)];
    Arrays.setAll(choices, index -> choice(hop, index));
    return new Hop(
        new RecordId(device(hop).name(), incarnation(hop), template(hop)), List.of(choices));
  }

  /** A copy that may be kept. */
  default Flow toFlow() {
    Hop[] path = new Hop[hops()];
    Arrays.setAll(path, this::hop);
    return new Flow(pair(), header(), List.of(path), outcome());
  }
}
