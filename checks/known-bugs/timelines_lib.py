"""Two leaves under two spines, with a history that began an hour ago. Times are seconds from its start. Import index_lib's names from here."""

import traceback

from index_lib import *

SPINES = ["spine-1", "spine-2"]
sys.excepthook = lambda *error: (traceback.print_exception(*error), os._exit(2))


def deny(port=0, dst="10.0.2.0/24"):
    return (
        "acl",
        {"priority": 100, "src": "0.0.0.0/0", "dst": dst, "port": port},
        {"action": "deny"},
    )


def discard(dst="10.0.2.0/24"):
    return "route", {"table": "pinned", "dst": dst}, {"action": "discard", "via": ""}


class Fabric(Book):
    def __init__(self, idle=0):
        super().__init__()
        self.start, self.held = (now() // S - 3600) * S, {}
        leaf_spine(self, self.start, spines=2, idle=idle)
        self.add("repo", self.start, "restated")
        self.fact("inventory", self.start, "repository", {"device": "repo"})
        for switch in SPINES + ["leaf-1", "leaf-2"]:  # so that a sweep has something to take
            for count in range(5):
                self.add(
                    switch,
                    self.start,
                    "insert",
                    "counter",
                    {"name": "any"},
                    {"count": count},
                    source="clock",
                )

    def at(self, second):
        return self.start + round(second * S)

    def second(self, text):
        return text and (micros(text) - self.start) / S

    def add(self, device, at, op, relation=None, key=None, value=None, **more):
        held = self.held.setdefault(device, {})
        if op in ("insert", "derive"):
            held[relation, str(key)] = op, relation, key, value, more
        else:
            held.pop((relation, str(key)), None)
        return super().add(device, at, op, relation, key, value, **more)

    def line(self, second, number, op="insert"):
        return self.add(
            "repo",
            self.at(second),
            op,
            "stmt",
            {"line": number},
            {},
            source={"file": "net.conf", "line": number},
        )

    def apply(self, second, switch, number, entry, cause, op="derive"):
        relation, key, value = entry
        return self.add(
            switch,
            self.at(second),
            op,
            relation,
            key | {"name": f"line-{number}"},
            value,
            rule="place",
            causes=[cause],
        )

    def change(self, second, number, entry, switches=SPINES, remove=False):
        cause = self.line(second, number, "delete" if remove else "insert")
        for switch in switches:
            self.apply(second, switch, number, entry, cause, "underive" if remove else "derive")

    def come_back(self, device, second):
        """Begins the next incarnation, and restates at once."""
        self.restart(device)
        for op, relation, key, value, more in list(self.held[device].values()):
            self.add(device, self.at(second), op, relation, key, value, **more)
        self.add(device, self.at(second), "restated")

    def crash(self, cluster, device, back):
        """Records all but the device's untaken lines, and its return. Returns those lines: its spool. With --control they are recorded at once."""
        self.mark(self.at(back) - 1, [device])
        lines = self.take()
        cluster.record([line for line in lines if CONTROL or line["device"] != device])
        self.come_back(device, back)
        self.save(cluster)
        return [line for line in lines if line["device"] == device]

    def heard(self, cluster, second):
        self.mark(self.at(second))
        cluster.record(self.take())

    def save(self, cluster):
        self.mark(now())
        cluster.record(self.take())

    def why(self, cluster, since, until, node="a", **more):
        answer = cluster.get(
            node, "why", src=1, dst=2, since=iso(self.at(since)), until=iso(self.at(until)), **more
        )
        if answer["status"] != 200:
            give_up(answer)
        return answer

    def tell(self, answer):
        def span(loss):
            return loss and (
                loss["symptom"],
                {
                    name: self.second(loss[name])
                    for name in ("began", "grew", "ended")
                    if name in loss
                },
            )

        return (
            f"{brief(answer)}, confirmed {answer['confirmed']}, trigger {(answer['trigger'] or {}).get('line')}, loss {span(answer['loss'])}, "
            f"earlier {[span(each) for each in answer['context']['earlier']]}"
        )


class Declared(Fabric):
    """The same, with a controller that declares the two rules by which a line becomes an entry of one switch."""

    def __init__(self):
        super().__init__()
        self.fact("inventory", self.start, "controller", {"device": "app"}, {"app": "app"})
        deploy = self.add(
            "app",
            self.start,
            "insert",
            "deploy",
            {"app": "app"},
            {"version": "1"},
            source={"app": "app", "version": "1"},
        )

        def declare(relation, key, text):
            return self.add(
                "app",
                self.start,
                "derive",
                relation,
                key,
                {"text": text},
                rule="declare",
                causes=[deploy],
            )

        for text in (
            "relation filter(name: text | switch: text, priority: int, src: prefix, dst: prefix, port: int, action: text).",
            "relation static(name: text | switch: text, table: text, dst: prefix, action: text, via: text).",
            "output acl(name: text, priority: int, src: prefix, dst: prefix, port: int | action: text).",
            "output route(table: text, dst: prefix, name: text | action: text, via: text).",
        ):
            declare("declaration", {"relation": text.split()[1].split("(")[0]}, text)
        self.rules = {
            name: declare("rule", {"name": f"place_{name}"}, f"place_{name}: {text}.")
            for name, text in (
                ("acl", 'acl(@S, N, R, A, B, Q, X) :- filter(@"repo", N, S, R, A, B, Q, X)'),
                ("route", 'route(@S, T, P, N, X, Y) :- static(@"repo", N, S, T, P, X, Y)'),
            )
        }

    def change(self, second, number, entry, switches, remove=False):
        (relation, key, value), (switch,), name = entry, switches, {"name": f"line-{number}"}
        cause = self.add(
            "repo",
            self.at(second),
            "delete" if remove else "insert",
            {"acl": "filter", "route": "static"}[relation],
            name,
            key | value | {"switch": switch},
            source={"file": "net.conf", "line": number},
        )
        self.add(
            switch,
            self.at(second),
            "underive" if remove else "derive",
            relation,
            key | name,
            value,
            rule=f"place_{relation}",
            causes=[cause, self.rules[relation]],
        )


def floor_at(second):
    """Settings by which that much of the history expires, once it has stayed ten seconds."""
    return {f"{tier}.age": f"{3600 - second}s" for tier in ("changes", "counts", "packets")} | {
        "min_stay": "10s"
    }


def await_sweep(cluster, fabric):
    for _ in range(20 if CONTROL else 90):
        fabric.save(cluster)
        time.sleep(1)
        if any(cluster.get("a", "status").get("retention", {}).values()):
            return time.sleep(2)
    if not CONTROL:
        give_up("no sweep")


def await_spread(cluster, zones):
    """Waits until each shard has a copy in every zone."""
    began = time.time()
    while any(
        "move" in shard or len({zones[node] for node in shard["nodes"]}) < 3
        for shard in cluster.get("a", "map")["shards"]
    ):
        if time.time() > began + 60:
            give_up("the shards are not spread over the zones")
        time.sleep(0.5)
    print(f"the shards were spread over the zones after {time.time() - began:.1f} s")
    time.sleep(2)
