package io.fabricwise.model.packet;

import java.util.List;

/** What the packets of one flow share: their header, their path and how it ended. */
public record Flow(RackPair pair, Header header, List<Hop> path, Outcome outcome)
    implements FlowView {
  public Flow {
    path = List.copyOf(path);
  }

  @Override
  public int hops() {
    return path.size();
  }

  @Override
  public NumberedName device(int hop) {
    return NumberedName.of(path.get(hop).template().device());
  }

  @Override
  public long incarnation(int hop) {
    return path.get(hop).template().incarnation();
  }

  @Override
  public long template(int hop) {
    return path.get(hop).template().seq();
  }

  @Override
  public int choices(int hop) {
    return path.get(hop).choices().size();
  }

  @Override
  public long choice(int hop, int index) {
    return path.get(hop).choices().get(index);
  }

  @Override
  public Flow toFlow() {
    return this;
  }
}
