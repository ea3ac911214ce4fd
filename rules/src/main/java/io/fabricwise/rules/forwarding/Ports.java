package io.fabricwise.rules.forwarding;

import com.google.common.collect.ImmutableSortedSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A set of destination ports: one port, or all but a few. */
public sealed interface Ports {
  static Ports all() {
    return AllBut.NONE;
  }

  boolean contains(long port);

  /** One port of the set. */
  int example();

  default boolean overlaps(Ports other) {
    return (this instanceof AllBut && other instanceof AllBut)
        || (this instanceof One ? other.contains(example()) : contains(other.example()));
  }

  default Optional<Ports> intersection(Ports other) {
    if (this instanceof AllBut(List<Integer> some) && other instanceof AllBut(List<Integer> more)) {
      return Optional.of(new AllBut(Stream.concat(some.stream(), more.stream()).toList()));
    }
    return Optional.of(this instanceof One ? this : other).filter(_ -> overlaps(other));
  }

  /** The other ports, in sets that do not overlap. */
  default List<Ports> complement() {
    return switch (this) {
      case One(int port) -> List.of(new AllBut(List.of(port)));
      case AllBut(List<Integer> ports) -> ports.stream().<Ports>map(One::new).toList();
    };
  }

  record One(int port) implements Ports {
    @Override
    public boolean contains(long other) {
      return other == port;
    }

    @Override
    public int example() {
      return port;
    }

    @Override
    public String toString() {
      return "port " + port;
    }
  }

  record AllBut(List<Integer> ports) implements Ports {
    private static final AllBut NONE = new AllBut(List.of());

    public AllBut {
      ports = ImmutableSortedSet.copyOf(ports).asList();
    }

    @Override
    public boolean contains(long port) {
      return port >= 1 && port <= 65_535 && !ports.contains((int) port);
    }

    @Override
    public int example() {
      int port = 1;
      for (int i = 0; i < ports.size() && ports.get(i) <= port; i++) {
        port = Math.max(port, ports.get(i) + 1);
      }
      return port;
    }

    AllBut without(Collection<Integer> more) {
      return new AllBut(Stream.concat(ports.stream(), more.stream()).toList());
    }

    @Override
    public String toString() {
      return ports.isEmpty()
          ? "any port"
          : ports.stream()
              .map(String::valueOf)
              .collect(Collectors.joining(", ", "any port but ", ""));
    }
  }
}
