package io.fabricwise.rules.forwarding;

import io.fabricwise.model.packet.IpProtocol;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A set of IP protocols: one, or all but a few. */
public sealed interface Protocols {
  static Protocols all() {
    return AllBut.NONE;
  }

  boolean contains(long number);

  /** Whether some of these protocols have ports. */
  boolean havePorts();

  default Optional<Protocols> intersection(Protocols other) {
    if (this instanceof AllBut(List<Integer> some) && other instanceof AllBut(List<Integer> more)) {
      return Optional.of(new AllBut(Stream.concat(some.stream(), more.stream()).toList()));
    }
    return this instanceof One(int number)
        ? Optional.of(this).filter(_ -> other.contains(number))
        : other.intersection(this);
  }

  /** The other protocols, in sets that do not overlap. */
  default List<Protocols> complement() {
    return switch (this) {
      case One(int number) -> List.of(new AllBut(List.of(number)));
      case AllBut(List<Integer> numbers) -> numbers.stream().<Protocols>map(One::new).toList();
    };
  }

  record One(int number) implements Protocols {
    @Override
    public boolean contains(long other) {
      return other == number;
    }

    @Override
    public boolean havePorts() {
      return IpProtocol.hasPorts(number);
    }

    @Override
    public String toString() {
      return IpProtocol.name(number);
    }
  }

  record AllBut(List<Integer> numbers) implements Protocols {
    private static final AllBut NONE = new AllBut(List.of());

    public AllBut {
      numbers = numbers.stream().distinct().sorted().toList();
    }

    @Override
    public boolean contains(long number) {
      return number > IpProtocol.ANY
          && number <= IpProtocol.LAST
          && !numbers.contains((int) number);
    }

    @Override
    public boolean havePorts() {
      return true;
    }

    AllBut without(int number) {
      return new AllBut(Stream.concat(numbers.stream(), Stream.of(number)).toList());
    }

    @Override
    public String toString() {
      return numbers.isEmpty()
          ? "any protocol"
          : numbers.stream()
              .map(IpProtocol::name)
              .collect(Collectors.joining(", ", "any protocol but ", ""));
    }
  }
}
