name: ten-times-the-questions
purpose: >-
  Ever more questions, to find what the cluster can answer, and from 60 to 80 s ten times as many.
  Run it with checks/overload/measure.py, which scales the storms.
duration_s: 95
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
  phases: [{from: 0, to: 95, per_s: 3000}]
  in_use_share: 0.2
traffic: {packets_per_s: 200000, active_pairs: 5000, zipf: 0.9, asked_pair_pps: 2000}
extra_incidents: {count: 30, between: [0, 20]}
question_load:
  askers: 50
  per_s: 4
  between: [8, 94]
  mix: {faulty: 0.6, healthy: 0.4}
  storms:
  - {at: 13, questions: 1200, over_s: 17, incident: discard}
  - {at: 40, questions: 1000, over_s: 10, incident: discard}
  - {at: 50, questions: 1500, over_s: 10, incident: discard}
  - {at: 60, questions: 20000, over_s: 20, incident: discard}
must_hold:
  promises: [durable, closed, no_silent_loss, deterministic]
