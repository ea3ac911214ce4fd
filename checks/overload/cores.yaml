name: half-the-cores
purpose: >-
  From 30 to 85 s the recorders have half the cores that they need, while one is paused and another
  is killed and returns. Run it with checks/overload/measure.py, which takes the cores away.
duration_s: 105
seed: 37
recorders: {count: 5, cores_each: 1, one_machine: true, packet_budget_gib: 1}
fabric:
  pod_groups: [{pods: 6, tors_per_pod: 48, planes: [0, 1, 2, 3]}]
  spines_per_plane: [8, 8, 8, 8]
  converge_ms: 200
tables:
  computed_routes: per_rack
  routes: {tor: 300, agg: 400, spine: 300}
  acl_entries: {tor: 30, agg: 10}
  config_lines_per_app: 5000
clocks: {skew_ms: 100, drift_ppm: 50}
incidents:
- id: discard
  changes:
  - {id: sink, at: 6, kind: config, file: mitigation.conf, line: 2041, stmt: {type: route, devices: agg-0-*, dst: 'rack:203/hi', via: discard}}
  questions:
  - {id: discard, at: 19, src: 17, dst: 203, about: [0, 19], truth: {verdict: cause, symptom: discard, causes: [sink]}}
change_rate:
  phases: [{from: 0, to: 105, per_s: 15000}]
  hot: [{devices: spine-3-*, share: 0.1}, {devices: app-routing, share: 0.4}]
  in_use_share: 0.2
traffic: {packets_per_s: 3000000, active_pairs: 20000, zipf: 0.9, pairs_replaced_per_min: 0.1, asked_pair_pps: 2000}
extra_incidents: {count: 30, between: [0, 80]}
recorder_faults:
- {at: 40, until: 44, kind: pause, target: recorder-2}
- {at: 50, until: 60, kind: kill, target: recorder-1}
question_load: {askers: 10, per_s: 8, between: [8, 104], mix: {faulty: 0.6, healthy: 0.4}}
must_hold:
  promises: [durable, closed, fresh, no_silent_loss, deterministic]
  excused: [[0, 30], [85, 200]]
