"""Small fabrics that record through the agent, in which some devices' agent can be made to shed. Needs clients_lib.py."""

from clients_lib import *

# Fabric n has the racks 2n+1 and 2n+2, on the switches src-n and dst-n, joined by left-n and right-n, and the repository config-n.
# The devices that its constructor names share a small agent behind the cable. It sheds while the cable is cut and its memory is filled.
FABRIC = r"""
  static String near, far;
  static long clock, zero;
  static boolean live;
  static Agent main;
  static final List<Agent> agents = new ArrayList<>();

  static Agent connect(String folder, AgentOptions options) {
    agents.add(Agent.connect(Path.of(folder), live ? options : options.startAt(clock)));
    return agents.get(agents.size() - 1);
  }

  static void begin(String[] args) {
    near = args[0]; far = args[1];
    live = args[2].equals("0");
    clock = (System.currentTimeMillis() / 1000 - Long.parseLong(args[2])) * 1_000_000;
    main = connect(near, new AgentOptions());
  }

  /** Goes on to this second of the story. */
  static void at(double second) throws Exception {
    if (zero == 0) zero = (main.now() / 1_000_000 + 1) * 1_000_000;
    clock = zero + (long) (second * 1e6);
    if (live) Thread.sleep(Math.max(0, (clock - main.now()) / 1000 + 1));
    else for (Agent agent : agents) agent.advanceTo(clock);
  }

  static void cable(String what) throws Exception { say(what); hear(); }

  static void flush() {
    for (Agent agent : agents) if (!agent.flush(Duration.ofSeconds(60))) throw new IllegalStateException("flush");
  }

  static void end() throws Exception { flush(); say("zero " + zero); hear(); }

  static Tuple route(String dst, String action, String via) {
    return Tuple.of("route", Map.of("table", "main", "dst", dst, "name", "static" + via), Map.of("action", action, "via", via));
  }

  static class Fabric {
    final Agent small = connect(far, new AgentOptions().memoryBytes(1 << 20).whenFull(live ? WhenFull.BLOCK : WhenFull.DROP));
    final Device src, dst, left, right, config, busy;
    final RackPair pair;
    final String from, to;
    final Map<Device, RecordId> ways = new HashMap<>();

    Fabric(int n, String... onSmall) {
      java.util.function.Function<String, Device> open = name -> (List.of(onSmall).contains(name) ? small : main).device(name + "-" + n);
      src = open.apply("src"); dst = open.apply("dst"); left = open.apply("left"); right = open.apply("right"); config = open.apply("config");
      busy = small.device("busy-" + n);
      pair = new RackPair(2 * n + 1, 2 * n + 2);
      from = "10.0." + pair.src() + ".0/24"; to = "10.0." + pair.dst() + ".0/24";
      for (Device tor : List.of(src, dst)) {
        String own = tor == src ? from : to, other = tor == src ? to : from;
        main.device("inventory").insert(Tuple.of("rack", Map.of("rack", tor == src ? pair.src() : pair.dst(), "prefix", own),
            Map.of("switch", tor.name())), Source.INVENTORY);
        tor.insert(Tuple.of("attached", Map.of("prefix", own), Map.of()), Source.INVENTORY);
        tor.insert(route(own, "local", ""), Source.INVENTORY);
        for (Device spine : List.of(left, right)) {
          tor.insert(Tuple.of("link", Map.of("peer", spine.name()), Map.of()), Source.INVENTORY);
          spine.insert(Tuple.of("link", Map.of("peer", tor.name()), Map.of()), Source.INVENTORY);
          tor.insert(route(other, "next", spine.name()), Source.INVENTORY);
          spine.insert(route(own, "next", tor.name()), Source.INVENTORY);
        }
      }
      config.insert(Tuple.of("banner", Map.of(), Map.of()), new Source.Line("acl-" + n + ".conf", 1, "", "", "banner"));
      for (Device each : List.of(src, dst, left, right)) ways.put(each, each.template(Tuple.of("hop", Map.of(), Map.of()), List.of()));
    }

    /** Packets to a port go by a spine, and end on a switch; with no outcome they vanish there. */
    void send(int port, int packets, Device spine, Device ender, Outcome outcome) {
      long now = main.now();
      src.sent(now, pair, packets);
      for (Device hop : List.of(src, spine, dst)) {
        hop.transit(now, Counts.bucketOf(pair.src(), pair.dst()), packets, hop == ender && outcome == null ? 0 : packets);
        if (hop == ender) break;
      }
      if (outcome == null) return;
      Train train = new Train();
      for (int i = 0; i < packets; i++) train.add(now, 1500, i);
      Header header = new Header(Prefix.parse("10.0." + pair.src() + ".1/32"), Prefix.parse("10.0." + pair.dst() + ".1/32"), 6, 999, port);
      ender.ended(now, new Flow(pair, header, List.of(new Hop(ways.get(ender), List.of())), outcome), train);
    }

    void deliver(int port, int packets) {
      for (Device spine : List.of(left, right)) send(port, packets / 2, spine, dst, Outcome.DELIVERED);
    }

    void deny(Device on, int port, int line) {
      RecordId cause = config.insert(Tuple.of("block", Map.of("name", "p" + port), Map.of()),
          new Source.Line(config.name().replace("config", "acl") + ".conf", line, "", "", "deny port " + port));
      on.derive(Tuple.of("acl", Map.of("name", "p" + port, "priority", line, "src", "0.0.0.0/0", "dst", to, "port", port),
          Map.of("action", "deny")), "place", List.of(cause));
    }

    /** Another device of the small agent records until this share of its memory is taken. */
    void fill(double share) {
      for (int i = 0; small.stats().memoryBytes() < share * (1 << 20); i++)
        busy.insert(Tuple.of("session", Map.of("k", i % 100), Map.of("n", i, "text", "x".repeat(400))), Source.CLOCK);
    }

    /** With a clock that the program moves, has what is due written out, or shed. */
    void settle() { if (!live) small.flush(Duration.ofMillis(1)); }
  }
"""


class Story:
    """Runs the body of a Java main that uses FABRIC. With `ago`, it is history from that many seconds ago."""

    def __init__(self, cluster, body, ago=0, on=None):
        self.cluster, self.cable = cluster, Cable()
        program = Program(
            f"begin(args); boolean control = {str(CONTROL).lower()}; {body} end();", FABRIC
        )
        self.agent = program.start(cluster.folder, cluster.behind(self.cable), ago)
        actions = {"cut": self.cable.cut, "mend": self.cable.mend, **(on or {})}
        while not (word := self.agent.hear()).startswith("zero"):
            actions[word]()
            self.agent.tell()
        self.zero = int(word.split()[1]) // 10**6

    def ask(self, what, n, since, until, node="a", **more):
        pair = (
            {}
            if what in ("losses", "impact", "changes", "tuples")
            else dict(src=2 * n + 1, dst=2 * n + 2)
        )
        status, answer = self.cluster.get(
            "/v1/" + what,
            node,
            since=stamp(self.zero + since),
            until=stamp(self.zero + until),
            **pair,
            **more,
        )
        need(status == 200, f"{what} gave {status} {answer}")
        return answer

    def second(self, text):
        return text and round(
            datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp() - self.zero, 2
        )

    def gaps(self, device):
        lines = self.cluster.get("/v1/export", device=device)[1]["lines"]
        lines = [json.loads(line) if isinstance(line, str) else line for line in lines]
        return [
            (
                line["value"]["stream"],
                self.second(line["value"]["from"]),
                self.second(line["value"]["to"]),
            )
            for line in lines
            if line["op"] == "gap"
        ]
