#!/usr/bin/env python3
"""The fabric of scenarios/oncall.yaml, with 0.5% of its changes and packets, and three faults that stay. It needs 20 GiB.

Once `why` names all three, `incidents` must list them within 10 s.
The node has yet to fill its index by then, so the list reads the store. With --control, the fabric has 16 racks.
"""

from lists_lib import *

PODS, TORS, SPINES, PAIRS = (4, 4, 2, 100) if CONTROL else (112, 48, 44, 5000)
SUNK, WALLED, GONE = 2 * TORS + 1, 3 * TORS + 1, TORS + 1
FAULTS = {
    "mitigation.conf:20417": (1, SUNK),
    "acl.conf:7310": (2, WALLED),
    "routing.conf:33018": (3, GONE),
}
SCENARIO = f"""
name: quiet-oncall
seed: 90317
duration_s: 200
fabric:
  pod_groups: [{{pods: {PODS}, tors_per_pod: {TORS}, planes: [0, 1, 2, 3]}}]
  spines_per_plane: {SPINES}
  converge_ms: 200
  propagation_ms: {{app: [5, 50], switch: [10, 400]}}
tables:
  computed_routes: per_rack
  routes: {{tor: 5800, agg: 7000, spine: 5800}}
  acl_entries: {{tor: 300, agg: 100}}
  config_lines_per_app: 50000
change_rate:
  phases: [{{from: 0, to: 200, per_s: 2000}}]
  in_use_share: 0.2
  reroute_share: 0.02
traffic: {{packets_per_s: 200000, active_pairs: {PAIRS}, zipf: 0.9, asked_pair_pps: 1000}}
incidents:
- id: discard
  changes:
  - {{id: sink, at: 3, rollout_s: 4, kind: config, file: mitigation.conf, line: 20417,
     stmt: {{type: route, devices: agg-0-*, dst: 'rack:{SUNK}/hi', via: discard}}}}
  questions: [{{id: discard, at: 15, src: 1, dst: {SUNK}, about: [0, 15], truth: {{verdict: cause, causes: [sink]}}}}]
- id: wall
  changes:
  - {{id: wall, at: 4, rollout_s: 6, kind: config, file: acl.conf, line: 7310,
     stmt: {{type: acl, devices: agg-3-*, priority: 500, action: deny, src: any, dst: 'pod:3'}}}}
  questions: [{{id: wall, at: 16, src: 2, dst: {WALLED}, about: [0, 16], truth: {{verdict: cause, causes: [wall]}}}}]
- id: withdrawn
  changes:
  - {{id: gone, at: 8, kind: config, file: routing.conf, line: 33018, stmt: {{type: announce, rack: {GONE}, home: none}}}}
  questions: [{{id: withdrawn, at: 17, src: 3, dst: {GONE}, about: [0, 17], truth: {{verdict: cause, causes: [gone]}}}}]
"""

cluster = Cluster(jvm="-Xmx10g")
with open(TMP + "/scenario.yaml", "w") as file:
    file.write(SCENARIO)
log = open(TMP + "/sim.log", "w")
simulator = spawn(
    [FW, "sim", "run", file.name, "--cluster", cluster.folder],
    "-Xms6g -Xmx6g",
    stdout=log,
    stderr=log,
)


def printed():
    return open(log.name).read()


need(
    wait_for(lambda: "\n20 s:" in printed() or simulator.poll() is not None, 330)
    and simulator.poll() is None,
    printed()[-600:],
)
for line, pair in FAULTS.items():
    need(
        wait_for(lambda: causes(answer := cluster.why(*pair)) == [line] and answer["complete"], 40),
        brief(cluster.why(*pair)),
    )

began, used = time.time(), cluster.cpu()
listed = cluster.get("incidents")
took, used = time.time() - began, cluster.cpu() - used
need(simulator.poll() is None, "the simulator ended too soon")
found = {name for row in open_rows(listed) for name in causes(row)} & set(FAULTS)
finish(
    took <= 10 and len(found) == 3,
    f"why names all 3 faults. incidents took {took:.0f} s ({used:.0f} s of the node's CPU) and lists {len(found)}: {brief(listed)[:200]}",
)
