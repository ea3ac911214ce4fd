import io.fabricwise.diagnosis.index.FedChanges;
import io.fabricwise.diagnosis.index.FedTuple;
import io.fabricwise.diagnosis.index.ForwardingFilter;
import io.fabricwise.diagnosis.index.ForwardingIndex;
import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.Coverage;
import java.lang.management.ManagementFactory;

// What a call of the feed costs the forwarding index, with made-up records.
//
//   java -Xmx3g -XX:+UseTransparentHugePages -cp 'cli/target/lib/*' experiments/storing/FeedTheIndex.java [NAMES]
//
// A call gives one of 6,000 switches four new tags of shared routes. One in four also adds or
// removes a route of the switch's own, under one of NAMES names.

static final int SWITCHES = 6000;
static final int RACKS = 2000;
static final int CALLS = 1_000_000;

final ForwardingIndex index = new ForwardingIndex(Long.MAX_VALUE);
final Random random = new Random(1);
final String[] names = new String[SWITCHES];
final long[] seqs = new long[SWITCHES];
final FedTuple[] shared = new FedTuple[RACKS];
long time = 1;

void main(String[] args) {
  int ownNames = args.length == 0 ? 4 : Integer.parseInt(args[0]);
  index.reset(ForwardingFilter.ofRacks(IntStream.range(0, RACKS).mapToObj(this::rack).toList()));
  Arrays.setAll(shared, rack -> new FedTuple(route("main", rack, "routing")));
  for (int device = 0; device < SWITCHES; device++) {
    names[device] = "switch-" + device;
    index.restart(names[device], 0, List.of());
    FedChanges first = new FedChanges(names[device], 1, RACKS);
    for (Tuple other :
        List.of(
            Tuple.of("link", Map.of("peer", "a"), Map.of()),
            Tuple.of("member", Map.of("group", "up", "next", "a"), Map.of()),
            Tuple.of("attached", Map.of("prefix", rack(0)), Map.of()))) {
      first.append(++seqs[device], time, Op.INSERT, new FedTuple(other));
    }
    for (FedTuple route : shared) {
      first.append(++seqs[device], time, Op.INSERT, route);
    }
    follow(device, first);
  }
  for (int round = 0; round < 4; round++) {
    long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int call = 0; call < CALLS; call++) {
      call(random.nextInt(SWITCHES), ownNames);
    }
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
    System.out.printf("%d ns a call%n", nanos / CALLS);
  }
}

void call(int device, int ownNames) {
  FedChanges changes = new FedChanges(names[device], 1, 5);
  time++;
  for (int i = 0; i < 4; i++) {
    changes.append(++seqs[device], time, Op.INSERT, shared[random.nextInt(RACKS)]);
  }
  if (random.nextInt(4) == 0) {
    Tuple own = route("pinned", random.nextInt(50), device + ":" + random.nextInt(ownNames));
    changes.append(
        ++seqs[device], time, random.nextBoolean() ? Op.INSERT : Op.DELETE, new FedTuple(own));
  }
  follow(device, changes);
}

void follow(int device, FedChanges changes) {
  var life = new Coverage.Life(1, 1, time, seqs[device]);
  index.follow(names[device], changes, new Coverage(List.of(life), List.of(), true));
}

Prefix rack(int rack) {
  return Prefix.v4(0x0a000000 + 256 * rack, 24);
}

Tuple route(String table, int rack, String name) {
  return Tuple.of(
      "route",
      Map.of("table", table, "dst", rack(rack), "name", name),
      Map.of("action", "group", "via", "up", "tag", 0));
}
