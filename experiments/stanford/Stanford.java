import io.fabricwise.diagnosis.index.ForwardingFilter;
import io.fabricwise.diagnosis.index.ForwardingIndex;
import io.fabricwise.diagnosis.read.TableIndex;
import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Read;
import io.fabricwise.rules.forwarding.AddressSet;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.HeaderSpace;
import io.fabricwise.rules.forwarding.Pipeline;

// Feeds the route updates of APKeep's Stanford network to the forwarding index, and after each
// looks for a loop of its addresses through its router. The data is not part of this project.
//
//   java -cp 'cli/target/lib/*' experiments/stanford/Stanford.java FOLDER
//
// A port becomes a group of all the routers that it reaches. The filters are left out: they belong
// to interfaces, and have port ranges and wildcard masks, none of which the tables can say.

record Hop(String router, String port) {}

final ForwardingIndex index = new ForwardingIndex(Long.MAX_VALUE);
final Map<Hop, List<Hop>> cables = new HashMap<>();
final Map<Hop, List<String>> vlans = new HashMap<>();
final Map<String, Long> seqs = new HashMap<>();
long now = 1;

void main(String[] args) throws IOException {
  for (String[] line : lines(args[0], "topo.txt")) {
    cables.computeIfAbsent(new Hop(line[0], line[1]), _ -> new ArrayList<>()).add(new Hop(line[2], line[3]));
  }
  for (String[] line : lines(args[0], "vlan.txt")) {
    vlans.put(new Hop(line[0], line[1]), List.of(line).subList(2, line.length));
  }
  List<String[]> updates = lines(args[0], "updates").stream().filter(it -> it[1].equals("fwd")).toList();
  index.reset(new ForwardingFilter(List.of(Prefix.ANY_V4)));
  for (Hop port : updates.stream().map(it -> new Hop(it[2], it[5])).distinct().toList()) {
    for (Hop peer : reached(port, "")) {
      record(port.router(), Op.INSERT, Tuple.of("link", Map.of("peer", peer.router()), Map.of()));
      record(port.router(), Op.INSERT, Tuple.of("member", Map.of("group", port.port(), "next", peer.router()), Map.of()));
    }
  }

  long following = 0;
  long checking = 0;
  int loops = 0;
  int withReturns = 0;
  for (String[] update : updates) {
    Hop port = new Hop(update[2], update[5]);
    Prefix dst = Prefix.v4((int) Long.parseLong(update[3]), Integer.parseInt(update[4]));
    Tuple route =
        Tuple.of(
            "route",
            Map.of("table", "main", "dst", dst, "name", port.port()),
            Map.of("action", reached(port, "").isEmpty() ? "discard" : "group", "via", port.port()));
    HeaderSpace headers = HeaderSpace.all(AddressSet.of(Prefix.ANY_V4), AddressSet.of(dst));
    Hop start = new Hop(port.router(), "");
    long began = System.nanoTime();
    record(port.router(), update[0].equals("+") ? Op.INSERT : Op.DELETE, route);
    long followed = System.nanoTime();
    loops += comesBack(start, headers, new ArrayList<>(), false) ? 1 : 0;
    checking += System.nanoTime() - followed;
    following += followed - began;
    withReturns += comesBack(start, headers, new ArrayList<>(), true) ? 1 : 0;
  }
  System.out.printf(
      "%d updates: %.0f us each to follow, %.0f us to check. A loop after %d, or %d if a packet may leave by the port that it came in on%n",
      updates.size(), following / 1e3 / updates.size(), checking / 1e3 / updates.size(), loops, withReturns);
}

List<String[]> lines(String folder, String file) throws IOException {
  return Files.readAllLines(Path.of(folder, file)).stream().filter(it -> !it.isBlank()).map(it -> it.trim().split(" +")).toList();
}

/** The routers' ports that hear what leaves by a port. A filter is a device of its own there. */
List<Hop> reached(Hop out, String cameIn) {
  return vlans.getOrDefault(out, List.of(out.port())).stream()
      .filter(port -> !port.equals(cameIn))
      .flatMap(port -> cables.getOrDefault(new Hop(out.router(), port), List.of()).stream())
      .flatMap(next -> next.port().equals("inport") ? reached(new Hop(next.router(), "permit"), "").stream() : Stream.of(next))
      .toList();
}

void record(String router, Op op, Tuple tuple) {
  long seq = seqs.merge(router, 1L, Long::sum);
  if (seq == 1) {
    index.restart(router, 0, List.of());
  }
  StateRecord record = new StateRecord(new RecordId(router, 1, seq), ++now, op, tuple, "", List.of(), null);
  index.follow(router, List.of(record), new Coverage(List.of(new Coverage.Life(1, 1, now, seq)), List.of(), true));
}

boolean comesBack(Hop at, HeaderSpace headers, List<String> path, boolean mayReturn) {
  if (path.contains(at.router())) {
    return at.router().equals(path.getFirst());
  }
  path.add(at.router());
  for (Decision way : decide(at.router(), headers, now)) {
    if (way.outcome() == null && (path.size() > 1 || isNew(way))) {
      Hop out = new Hop(at.router(), way.matched().getLast().tuple().text("via"));
      for (Hop next : reached(out, mayReturn ? "" : at.port())) {
        if (next.router().equals(way.next()) && comesBack(next, way.leaving(), path, mayReturn)) {
          return true;
        }
      }
    }
  }
  path.removeLast();
  return false;
}

/** Whether the last update moved these packets. */
boolean isNew(Decision way) {
  return decide(way.device(), way.part(), now - 1).stream().anyMatch(old -> !old.matched().equals(way.matched()));
}

List<Decision> decide(String router, HeaderSpace headers, long time) {
  TableIndex.Device tables = index.device(router);
  return Pipeline.standard()
      .explore(
          router,
          headers,
          (relation, filter) ->
              tables.select(Read.Select.at(router, relation, filter, time)).stream().map(TableIndex.Version::entry).toList());
}
