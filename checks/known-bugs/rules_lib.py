"""Controller apps that run on the product's own rule engine, recorded as JSON Lines. Needs records_lib.py beside it."""

import ipaddress

from records_lib import *

ENGINE = r"""
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fabricwise.model.*;
import io.fabricwise.rules.engine.*;
import io.fabricwise.rules.lang.*;
import java.util.*;

@SuppressWarnings("unchecked")
public class Host implements Listener<Integer> {
  static final ObjectMapper JSON = new ObjectMapper();
  final List<Object> out = new ArrayList<>();
  int handles;

  static Object plain(Value value) {
    return switch (value) {
      case Value.Int each -> each.number();
      case Value.Bool each -> each.truth();
      case Value.Items each -> each.items().stream().map(item -> plain(item)).toList();
      default -> value.toString();
    };
  }

  static Map<String, Object> plain(Map<String, Value> fields) {
    Map<String, Object> all = new LinkedHashMap<>();
    fields.forEach((name, value) -> all.put(name, plain(value)));
    return all;
  }

  Integer say(String op, String rule, String device, Tuple tuple, List<Integer> causes) {
    out.add(List.of(--handles, op, device, tuple.relation(), plain(tuple.keyFields()), plain(tuple.valueFields()), rule, List.copyOf(causes)));
    return handles;
  }

  public Integer derived(String owner, String rule, String device, Tuple tuple, List<Integer> causes) { return say("derive", rule, device, tuple, causes); }
  public Integer underived(String owner, String rule, String device, Tuple tuple, List<Integer> causes) { return say("underive", rule, device, tuple, causes); }

  public static void main(String[] args) throws Exception {
    Host host = new Host();
    Engine<Integer> engine = null;
    for (Scanner in = new Scanner(System.in); in.hasNextLine(); host.out.clear()) {
      List<Object> s = JSON.readValue(in.nextLine(), List.class);
      Object reply = host.out;
      try {
        switch ((String) s.get(0)) {
          case "new" -> engine = new Engine<>(host);
          case "commit" -> engine.commit();
          case "parse" -> {
            Program program = Program.parse("app.rules", (String) s.get(1));
            Map<String, String> declarations = new LinkedHashMap<>(), rules = new LinkedHashMap<>();
            program.declarations().forEach((name, each) -> declarations.put(name, each.text()));
            program.rules().forEach(each -> rules.put(each.name(), each.text()));
            reply = List.of(declarations, rules);
          }
          case "deploy" -> engine.deploy((String) s.get(1), Program.parse("app.rules", (String) s.get(2)), (Integer) s.get(3),
              rule -> ((Map<String, Integer>) s.get(4)).get(rule.name()));
          default -> {
            Tuple tuple = Tuple.of((String) s.get(2), (Map<String, ?>) s.get(3), (Map<String, ?>) s.get(4));
            if (s.get(0).equals("insert")) engine.insert((String) s.get(1), tuple, (Integer) s.get(5));
            else engine.delete((String) s.get(1), tuple, (Integer) s.get(5));
          }
        }
      } catch (RuntimeException e) { reply = e.toString(); }
      System.out.println(JSON.writeValueAsString(reply));
    }
  }
}
"""
HOST = []


def engine(*command):
    if not HOST:
        java = subprocess.run(
            ["sh", "-c", '. scripts/find-jdk.sh; find_jdk javac; echo "$JAVA_HOME/bin/java"'],
            capture_output=True,
            text=True,
            check=True,
        ).stdout.strip()
        with open(TMP + "/Host.java", "w") as source:
            source.write(ENGINE)
        HOST.append(
            subprocess.Popen(
                [
                    java,
                    "-Xmx512m",
                    "-XX:TieredStopAtLevel=1",
                    "-cp",
                    "cli/target/lib/*",
                    source.name,
                ],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
        )
        STARTED.append(HOST[0])
    print(json.dumps(command), file=HOST[0].stdin, flush=True)
    reply = json.loads(HOST[0].stdout.readline())
    assert not isinstance(reply, str), reply
    return reply


DECLARATIONS = """
relation cable(leaf: text, spine: text).
relation link_down(a: text, b: text).
relation site(prefix: prefix | leaf: text).
relation block(name: text | switch: text, dst: prefix, mode: text).
output route(table: text, dst: prefix, name: text | action: text, via: text).
output member(group: text, next: text).
output acl(name: text, priority: int, src: prefix, dst: prefix, port: int | action: text).
"""
RULES = {
    "local": 'route(@L, "main", P, "r", "local", "") :- site(@"~config", P, L)',
    "down": 'route(@S, "main", P, "r", "next", L) :- site(@"~config", P, L), cable(@"~topology", L, S)',
    "up": 'route(@M, "main", P, "r", "group", L) :- site(@"~config", P, L), cable(@"~topology", M, _), M != L',
    "members": 'member(@M, L, S) :- cable(@"~topology", M, S), cable(@"~topology", L, S), M != L, not link_down(@"~monitor", M, S), not link_down(@"~monitor", L, S)',
    "deny": 'acl(@S, N, 100, 0.0.0.0/0, D, 0, "deny") :- block(@"~config", N, S, D, Mode), Mode == "enforce"',
}


class World:
    """Leaves under two spines; rack N is 10.0.N.0/24 on leaf-N. Each step takes ten seconds, hours ago. `~` in a name stands for the tag."""

    def __init__(self, feed=None, number=0, start=None, leaves=3):
        self.feed, self.number, self.tag = feed or Feed(), number, f"w{number}-" if number else ""
        self.start = self.time = start or (now() // 10**6 - 7200) * 10**6
        self.ids, self.live, self.apps, self.devices = {}, {}, {}, {"inventory"}
        self.leaves, self.spines = (
            [f"{self.tag}leaf-{n}" for n in range(leaves)],
            [f"{self.tag}spine-{n}" for n in range(2)],
        )
        engine("new")
        for relation, device in ("repository", "~config"), ("monitor", "~monitor"):
            self.write("insert", "inventory", relation, {"device": device}, {}, source="inventory")
            self.write("insert", device, "started", {}, {}, source="inventory")
        for n, leaf in enumerate(self.leaves):
            self.write(
                "insert",
                "inventory",
                "rack",
                {"rack": self.rack(n), "prefix": self.prefix(n)},
                {"switch": leaf},
                source="inventory",
            )
            self.write(
                "insert", leaf, "attached", {"prefix": self.prefix(n)}, {}, source="inventory"
            )
            for spine in self.spines:
                self.write("insert", leaf, "link", {"peer": spine}, {}, source="inventory")
                self.write("insert", spine, "link", {"peer": leaf}, {}, source="inventory")

    def rack(self, n):
        return self.number * 10 + n

    def prefix(self, n):
        return f"{10 + self.number // 256}.{self.number % 256}.{n}.0/24"

    def fill(self, thing):
        return json.loads(json.dumps(thing).replace("~", self.tag))

    def write(self, op, device, relation, key, value, handle=None, **fields):
        device, key, value, fields = self.fill([device, key, value, fields])
        self.time += 100
        self.devices.add(device)
        handle = handle or len(self.ids) + 1
        cited = (
            {"causes": [self.ids[each] for each in fields["causes"]]} if "causes" in fields else {}
        )
        self.ids[handle] = self.feed.put(
            self.time, device, relation, key, value, op=op, **fields | cited
        )
        place = device, relation, json.dumps(key, sort_keys=True)
        self.live.pop(place, None)
        if op in ("insert", "derive"):
            self.live[place] = key, value, handle, fields
        return handle

    def rows(self, device, relation):
        return [
            key | value
            for (d, r, _), (key, value, *_) in self.live.items()
            if (d, r) == (device, relation)
        ]

    def base(self, op, device, relation, key, value, source):
        handle = self.write(op, device, relation, key, value, source=source)
        engine(op, *self.fill([device, relation, key, value]), handle)
        return self.ids[handle]

    def commit(self, seconds=10):
        """Runs the engine and records what it reports. Apps then state what they sent, and switches what they applied."""
        for handle, op, device, relation, key, value, rule, causes in engine("commit"):
            self.write(op, device, relation, key, value, handle, rule=rule, causes=causes)
        for app in self.apps:
            self.write(
                "insert", app, "sent", {"switch": "*"}, {"through": self.time}, source="clock"
            )
        for switch in self.leaves + self.spines:
            self.write(
                "insert", switch, "applied", {"app": "*"}, {"through": self.time}, source="clock"
            )
        self.time += int(seconds * 10**6)

    def deploy(self, version, declare="", app="fabric", device=None, commit=True, **changed):
        """Deploys the app's last rules with these changed; None removes one."""
        device = self.fill(device or "~" + app)
        if device not in self.apps:
            self.write(
                "insert",
                "inventory",
                "controller",
                {"device": device},
                {"app": "~" + app},
                source="inventory",
            )
        declared, rules = self.apps.get(device, (DECLARATIONS, {}))
        declared, rules = self.apps[device] = (
            declared + declare,
            {name: text for name, text in (rules | changed).items() if text},
        )
        text = self.fill(
            declared
            + "".join(
                f"\n{'keep ' * name.startswith('keep')}{name}: {text}."
                for name, text in rules.items()
            )
        )
        deploy = self.write(
            "insert",
            device,
            "deploy",
            {"app": "~" + app},
            {"version": version},
            source={"app": "~" + app, "version": version},
        )
        handles = {}
        for (relation, field), texts in zip(
            (("declaration", "relation"), ("rule", "name")), engine("parse", text), strict=False
        ):
            old = {row[field]: row["text"] for row in self.rows(device, relation)}
            for name in old | texts:
                if old.get(name) != texts.get(name):
                    handles[name] = self.write(
                        "derive" if name in texts else "underive",
                        device,
                        relation,
                        {field: name},
                        {"text": (old | texts)[name]},
                        rule="declare",
                        causes=[deploy],
                    )
        engine("deploy", device, text, deploy, handles)
        commit and self.commit()

    def begin(self, declare="", **changed):
        """Version 1.0, the cables, and lines 1 to 3, which announce the racks."""
        self.deploy("1.0", declare, commit=False, **RULES | changed)
        for n, leaf in enumerate(self.leaves):
            for spine in self.spines:
                self.base(
                    "insert", "~topology", "cable", {"leaf": leaf, "spine": spine}, {}, "inventory"
                )
            self.line(n + 1, "site", {"prefix": self.prefix(n)}, {"leaf": leaf}, commit=False)
        self.commit()
        return self

    def line(self, number, relation, key, value={}, op="insert", commit=True):  # noqa: B006
        made = self.base(
            op,
            "~config",
            relation,
            key,
            value,
            {
                "file": "net.conf",
                "line": number,
                "revision": f"r{len(self.ids)}",
                "text": " ".join(map(str, [relation, *key.values(), *value.values()])),
            },
        )
        commit and self.commit()
        return made

    def block(self, number, rack, mode="enforce", switch="~leaf-0", **options):
        return self.line(
            number,
            "block",
            {"name": f"b{number}"},
            {"switch": switch, "dst": self.prefix(rack), "mode": mode},
            **options,
        )

    def link(self, leaf, spine, up):
        made = self.base(
            "delete" if up else "insert",
            "~monitor",
            "link_down",
            {"a": leaf, "b": spine},
            {},
            {"event": "link_up" if up else "link_down", "devices": [leaf, spine]},
        )
        event = len(self.ids)
        for here, there in (leaf, spine), (spine, leaf):
            self.write(
                "underive" if up else "derive",
                here,
                "port_down",
                {"peer": there},
                {},
                rule="port",
                causes=[event],
            )
        self.commit()
        return made

    def restart(self, device):
        """The device begins a new incarnation and says again all that it holds."""
        device = self.fill(device)
        self.feed.progress(self.time, device)
        self.feed.restart(device)
        self.time += 10**6
        for (d, relation, _), (key, value, handle, fields) in list(self.live.items()):
            if d == device and relation == "deploy":
                deploy = self.write("insert", d, relation, key, value, handle, **fields)
        for (d, relation, _), (key, value, handle, fields) in list(self.live.items()):
            if d == device and relation != "deploy":
                fields = (
                    fields | {"causes": [deploy]} if relation in ("rule", "declaration") else fields
                )
                self.write(
                    "derive" if "causes" in fields else "insert",
                    d,
                    relation,
                    key,
                    value,
                    handle,
                    **fields,
                )
        self.feed.line(self.time, device, "restated")
        self.commit()

    def delivers(self, src, dst, at=None, seen=()):
        """Whether every way through the recorded tables delivers."""
        at, net = at or self.leaves[src], ipaddress.ip_network

        def matching(relation):
            return [
                row
                for row in self.rows(at, relation)
                if net(self.prefix(dst)).subnet_of(net(row["dst"]))
            ]

        if (
            at in seen
            or max(
                [(row["priority"], row["action"] == "deny") for row in matching("acl")],
                default=(0, False),
            )[1]
        ):
            return False
        for table in "pinned", "main", "fallback":
            route = min(
                (row for row in matching("route") if row["table"] == table),
                key=lambda row: (-net(row["dst"]).prefixlen, row["name"]),
                default=None,
            )
            if route and route["action"] in ("local", "discard"):
                return route["action"] == "local" and at == self.leaves[dst]
            nexts = route and (
                [route["via"]]
                if route["action"] == "next"
                else [
                    row["next"] for row in self.rows(at, "member") if row["group"] == route["via"]
                ]
            )
            if nexts:
                return all(
                    {"peer": peer} in self.rows(at, "link")
                    and {"peer": peer} not in self.rows(at, "port_down")
                    and self.delivers(src, dst, peer, (*seen, at))
                    for peer in nexts
                )
        return False

    def record(self, cluster=None):
        self.cluster, self.until = cluster or Cluster("a"), self.time
        self.time += 30 * 10**6
        self.feed.progress(self.time, *self.devices)
        self.cluster.record("a", self.feed.take())
        return self

    def why(self, src=0, dst=1, until=None):
        return self.cluster.ask(
            "a",
            "why",
            src=self.rack(src),
            dst=self.rack(dst),
            since=iso(self.start + 5 * 10**6),
            until=iso(until or self.until),
        )


def named(change):
    if change and change["kind"] == "controller":
        return f"{change['version']}:{change['rule']}"
    return change and (
        f"line {change['line']}" if "line" in change else change.get("event", change["kind"])
    )


def causes(answer):
    return sorted(map(named, answer["causes"]))


def brief(answer):
    state = (
        "complete"
        if answer["complete"]
        else f"incomplete {[each['device'] + ' ' + each['reason'] for each in answer['missing']]}"
    )
    return f"{state}, {'confirmed' if answer['confirmed'] else 'not confirmed'}, {answer['verdict']}, {answer['relation']} {causes(answer)}, trigger {named(answer.get('trigger'))}"
