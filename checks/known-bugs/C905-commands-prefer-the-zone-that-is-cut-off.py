#!/usr/bin/env python3
# Trigger: five nodes in three zones: a, b and c in east, d in west, e in north. East is cut off from the two other zones; clients reach all five.
#   d and e go on acknowledging. A line then blackholes a rack, and six seconds later `why` is run four times.
# Expected (P74, P89, P93): a whole zone can fail, so the command gives the complete answer that d and e have.
# Got: d and e mark their right answers `fabricwise-cut-off`, and east does not mark its stale ones, so the command prints east's `unknown`.
# With --control the zones are a+b, c+d and e, and east is cut off in the same way. It needs root and nft, whose rules match only its own nodes.
import atexit

from timelines_lib import *

ZONES = dict(a="east", b="east", c="west" if CONTROL else "east", d="west", e="north")
GROUPS, TABLE = (
    {name: 5100 + number for number, name in enumerate(ZONES)},
    f"inet zones{os.getpid()}",
)


def nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


class Zoned(Cluster):
    def start(self, *names):
        """Each node runs in a group of its own, by which the rules know its connections."""
        for name in names:
            self.processes[name] = subprocess.Popen(
                ["./fabricwise", "serve", "--cluster", self.host(name)],
                stdout=open(f"{self.top}/{name}.log", "a"),
                stderr=subprocess.STDOUT,
                group=GROUPS[name],
                env=dict(os.environ, FABRICWISE_JAVA_OPTS="-Xmx500m -XX:TieredStopAtLevel=1"),
            )
        for name in names:
            self.await_(name, "serving")

    def command(self, *words, **more):
        return super().command(
            *[f"{word}@{ZONES[word[0]]}" if word[1:2] == "=" else word for word in words], **more
        )


def keep_recording():
    while not done.wait(0.3):
        with lock:
            fabric.save(cluster)


marks = "".join(
    f"ct state new meta skgid {group} ct mark set {group}; " for group in GROUPS.values()
)
nft(
    f"table {TABLE} {{\n chain marks {{ type filter hook output priority 0; {marks}}}\n chain cuts {{ type filter hook input priority 0; }}\n}}"
)
atexit.register(nft, f"delete table {TABLE}")
with Zoned("deabc") as cluster:
    fabric, lock, done = Declared(), threading.Lock(), threading.Event()
    fabric.save(cluster)
    for node in ZONES:
        cluster.await_(node)
    await_spread(cluster, ZONES)
    writer = threading.Thread(target=keep_recording, daemon=True)
    writer.start()
    for one in ZONES:
        for other in ZONES:
            if (ZONES[one] == "east") != (ZONES[other] == "east"):
                nft(
                    "\n".join(
                        f"add rule {TABLE} cuts ct mark {GROUPS[one]} tcp {end} {cluster.ports[other]} drop"
                        for end in ("dport", "sport")
                    )
                )
    time.sleep(3)
    with lock:
        fabric.change((now() - fabric.start) / S, 1, discard(), ["leaf-1"])
        fabric.save(cluster)
    time.sleep(6)
    direct = {node: cluster.get(node, "why", src=1, dst=2) for node in ZONES}
    runs = [cluster.command("why", "1", "2", timeout=40) for _ in range(4)]
    done.set()
    writer.join()
for node, answer in direct.items():
    print(
        f"{node} ({ZONES[node]}){', marked cut off' if answer.get('cut_off') else ''}: {brief(answer)}"
    )
print(
    "exit codes of `why 1 2`:", [run.returncode for run in runs], runs[-1].stdout.splitlines()[:1]
)
if any(brief(direct[node]) != "complete cause ['net.conf:1']" for node in "de"):
    give_up("the two sound zones do not have the answer")
if any(run.returncode not in (0, 3) for run in runs):
    give_up(runs)
sys.exit(1 if any(run.returncode for run in runs) else 0)
