name: many-agents
purpose: >-
  What many agents cost the recorders. Tallgrass's 6,000 switches report through 1,000 agents, with small tables and a twentieth of
  the load, so that all fits on one machine. Compare the recorders' cores with those for 6 agents.
seed: 90317
duration_s: 120
recorders: {count: 5, cores_each: 2, one_machine: true, packet_budget_gib: 2, agents: 1000}
fabric:
  pod_groups: [{pods: 112, tors_per_pod: 48, planes: [0, 1, 2, 3]}]
  spines_per_plane: [44, 44, 44, 44]
  converge_ms: 200
  propagation_ms: {app: [5, 50], switch: [10, 400]}
  totals: {tors: 5376, aggs: 448, spines: 176, cores: 0, switches: 6000}
tables:
  computed_routes: per_pod
  routes: {tor: 260, agg: 300, spine: 260}
  acl_entries: {tor: 10, agg: 10}
  config_lines_per_app: 2000
change_rate:
  phases: [{from: 0, to: 120, per_s: 20000}]
  hot:
  - {devices: spine-3-*, share: 0.1}
traffic: {packets_per_s: 2000000, active_pairs: 50000, zipf: 0.9, pairs_replaced_per_min: 0.1, asked_pair_pps: 2000}
clocks: {skew_ms: 100, drift_ppm: 50}
incidents:
- id: discard
  story: A discard route for half a rack is rolled out in the middle of other work.
  changes:
  - {id: sink, at: 11, kind: config, file: mitigation.conf, line: 1417, stmt: {type: route, devices: agg-0-*, dst: 'rack:903/hi', via: discard}}
  questions:
  - {id: discard, at: 20, src: 17, dst: 903, about: [0, 20],
     truth: {verdict: cause, symptom: discard, where: [agg-0-0, agg-0-1, agg-0-2, agg-0-3], loss: 0.5, ended: null, causes: [sink], relation: single}}
extra_incidents: {count: 20, between: [5, 40]}
question_load:
  askers: 5
  per_s: 5
  between: [10, 115]
  mix: {faulty: 0.6, healthy: 0.4}
  default_window_share: 0.7
must_hold:
  promises: [durable, closed, fresh, no_silent_loss, deterministic, right_answers]
  recorded_share: 1.0
