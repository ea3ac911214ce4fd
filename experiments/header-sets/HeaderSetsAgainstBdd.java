import com.github.javabdd.BDD;
import com.github.javabdd.BDDFactory;
import com.github.javabdd.JFactory;
import io.fabricwise.model.Prefix;
import io.fabricwise.rules.forwarding.HeaderSet;
import io.fabricwise.rules.forwarding.HeaderSpace;
import io.fabricwise.rules.forwarding.Ports;
import io.fabricwise.rules.forwarding.Protocols;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Times HeaderSet against JavaBDD 10.0.1, which the product does not use: see
 * journal/decisions/header-sets.md. Each splits a rack pair into the classes that some filters tell
 * apart, and both must find as many.
 *
 * <p>{@code java -cp 'cli/target/lib/*:JAVABDD_JAR' experiments/header-sets/HeaderSetsAgainstBdd.java}
 */
final class HeaderSetsAgainstBdd {
  private static final Prefix FROM = Prefix.parse("10.0.1.0/24");
  private static final Prefix TO = Prefix.parse("10.0.2.0/24");
  private static final int SRC = 0;
  private static final int DST = 32;
  private static final int PROTOCOL = 64;
  private static final int PORT = 72;

  private record Filter(Prefix src, Prefix dst, int protocol, int port) {}

  private HeaderSetsAgainstBdd() {}

  public static void main(String[] args) {
    System.out.println("filters  classes  HeaderSet us  BDD us  BDD with a new factory us");
    for (int count : new int[] {1, 3, 10, 30, 100}) {
      List<Filter> filters = draw(count, new Random(count));
      BDDFactory shared = factory();
      int classes = bySets(filters);
      if (classes != byBdds(shared, filters)) {
        throw new IllegalStateException("they disagree on " + filters);
      }
      for (int round = 0; round < 3; round++) {
        System.out.printf(
            "%7d %8d %13.1f %7.1f %12.1f%n",
            count,
            classes,
            micros(() -> bySets(filters)),
            micros(() -> byBdds(shared, filters)),
            micros(() -> byBdds(factory(), filters)));
      }
    }
  }

  private static double micros(Runnable work) {
    long start = System.nanoTime();
    int runs = 0;
    for (; System.nanoTime() - start < 700_000_000; runs++) {
      work.run();
    }
    return (System.nanoTime() - start) / 1e3 / runs;
  }

  private static List<Filter> draw(int count, Random random) {
    List<Filter> filters = new ArrayList<>();
    while (filters.size() < count) {
      filters.add(
          new Filter(
              random.nextInt(3) == 0 ? part(FROM, random) : FROM,
              random.nextBoolean() ? part(TO, random) : TO,
              List.of(0, 6, 6, 17).get(random.nextInt(4)),
              random.nextInt(4) == 0 ? 0 : 1 + random.nextInt(20)));
    }
    return filters;
  }

  private static Prefix part(Prefix rack, Random random) {
    return rack.host(random.nextInt(256)).withLength(25 + random.nextInt(8));
  }

  private static int bySets(List<Filter> filters) {
    List<HeaderSet> classes = List.of(set(new Filter(FROM, TO, 0, 0)));
    for (Filter filter : filters) {
      HeaderSet cut = set(filter);
      List<HeaderSet> finer = new ArrayList<>();
      for (HeaderSet each : classes) {
        finer.addAll(
            each.overlaps(cut) ? List.of(each.intersection(cut), each.minus(cut)) : List.of(each));
      }
      finer.removeIf(HeaderSet::isEmpty);
      classes = finer;
    }
    return classes.size();
  }

  private static HeaderSet set(Filter filter) {
    Ports ports = filter.port == 0 ? Ports.all() : new Ports.One(filter.port);
    Protocols protocols =
        filter.protocol == 0 ? Protocols.all() : new Protocols.One(filter.protocol);
    return HeaderSet.of(
        List.of(new HeaderSpace(filter.src, filter.dst, ports).withProtocols(protocols)));
  }

  private static BDDFactory factory() {
    BDDFactory factory = JFactory.init(20_000, 2_000);
    factory.setVarNum(PORT + 16);
    return factory;
  }

  private static int byBdds(BDDFactory factory, List<Filter> filters) {
    List<BDD> classes = List.of(bdd(factory, new Filter(FROM, TO, 0, 0)));
    for (Filter filter : filters) {
      BDD cut = bdd(factory, filter);
      List<BDD> finer = new ArrayList<>();
      for (BDD each : classes) {
        BDD inside = each.and(cut);
        if (inside.isZero() || inside.equals(each)) {
          finer.add(each);
          inside.free();
        } else {
          finer.add(inside);
          finer.add(each.applyWith(cut.id(), BDDFactory.diff));
        }
      }
      cut.free();
      classes = finer;
    }
    classes.forEach(BDD::free);
    return classes.size();
  }

  private static BDD bdd(BDDFactory factory, Filter filter) {
    BDD all = factory.one();
    bits(all, PORT, filter.port << 16, filter.port == 0 ? 0 : 16);
    bits(all, PROTOCOL, filter.protocol << 24, filter.protocol == 0 ? 0 : 8);
    bits(all, DST, filter.dst.v4Address(), filter.dst.length());
    bits(all, SRC, filter.src.v4Address(), filter.src.length());
    return all;
  }

  private static void bits(BDD into, int first, int value, int count) {
    for (int bit = count - 1; bit >= 0; bit--) {
      BDDFactory factory = into.getFactory();
      into.andWith(value << bit < 0 ? factory.ithVar(first + bit) : factory.nithVar(first + bit));
    }
  }
}
