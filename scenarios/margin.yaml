# The run cannot take an operator's steps. experiments/margin does, and rehearses all of this on one machine.
#   all along        every age is 6 minutes, so sweeps begin in the seventh or eighth
#   600 s; 840 s     recorder-4 is drained; it is taken back
#   960 to 1070 s    recorder-3 has half of its cores
name: margin
purpose: >-
  Twenty minutes of the on-call load, with a storm in each of these in turn: sweeps, a drain, its return, a slow recorder
  and a kill. One question in twenty reaches three hours back.
seed: 7804
duration_s: 1200
history_s: 10800
retention_s: 360
recorders: {count: 5, cores_each: 3, one_machine: true, packet_budget_gib: 2}
fabric:
  pod_groups: [{pods: 112, tors_per_pod: 48, planes: [0, 1, 2, 3]}]
  spines_per_plane: [44, 44, 44, 44]
  converge_ms: 200
  propagation_ms: {app: [5, 50], switch: [10, 400]}
  totals: {tors: 5376, aggs: 448, spines: 176, cores: 0, switches: 6000}
tables:
  computed_routes: per_rack
  routes: {tor: 5800, agg: 7000, spine: 5800}
  acl_entries: {tor: 300, agg: 100}
  config_lines_per_app: 50000
change_rate:
  phases:
  - {from: 0, to: 20, per_s: 20000}
  - {from: 20, to: 1200, per_s: 400000}
  bursts:
  - {at: 1089, rules: 50000, over_s: 2, devices: spine-2-*}
  hot:
  - {devices: spine-3-*, share: 0.1}
  - {devices: app-routing, share: 0.4}
  in_use_share: 0.2
  reroute_share: 0.02
  history: {per_s: 100}
traffic: {packets_per_s: 40000000, active_pairs: 1000000, zipf: 0.9, pairs_replaced_per_min: 0.1, asked_pair_pps: 20000}
clocks: {skew_ms: 100, drift_ppm: 50}
incidents:
- id: wall-before-sweeps
  changes:
  - {id: wall-before-sweeps, at: 126, until: 220, rollout_s: 6, kind: config, file: acl.conf, line: 7310, stmt: {type: acl, devices: agg-5-*, priority: 500, action: deny, src: any, dst: 'pod:5'}}
  questions:
  - {id: wall-before-sweeps, at: 136, src: 100, dst: 250, about: [108, 136], truth: {verdict: cause, symptom: acl_deny, loss: 1.0, ended: null, causes: [wall-before-sweeps], relation: single}}
- id: wall-in-sweeps
  changes:
  - {id: wall-in-sweeps, at: 486, until: 580, rollout_s: 6, kind: config, file: acl.conf, line: 7410, stmt: {type: acl, devices: agg-7-*, priority: 500, action: deny, src: any, dst: 'pod:7'}}
  questions:
  - {id: wall-in-sweeps, at: 496, src: 100, dst: 346, about: [468, 496], truth: {verdict: cause, symptom: acl_deny, loss: 1.0, ended: null, causes: [wall-in-sweeps], relation: single}}
- id: gone-in-drain
  changes:
  - {id: gone-in-drain, at: 611, kind: config, file: routing.conf, line: 33018, stmt: {type: announce, rack: 150, home: none}}
  questions:
  - {id: gone-in-drain, at: 617, src: 200, dst: 150, about: [566, 617], truth: {verdict: cause, symptom: no_route, loss: 1.0, ended: null, causes: [gone-in-drain], relation: single}}
- id: gone-in-return
  changes:
  - {id: gone-in-return, at: 851, kind: config, file: routing.conf, line: 33118, stmt: {type: announce, rack: 300, home: none}}
  questions:
  - {id: gone-in-return, at: 857, src: 200, dst: 300, about: [806, 857], truth: {verdict: cause, symptom: no_route, loss: 1.0, ended: null, causes: [gone-in-return], relation: single}}
- id: wall-when-slow
  changes:
  - {id: wall-when-slow, at: 966, until: 1060, rollout_s: 6, kind: config, file: acl.conf, line: 7510, stmt: {type: acl, devices: agg-9-*, priority: 500, action: deny, src: any, dst: 'pod:9'}}
  questions:
  - {id: wall-when-slow, at: 976, src: 100, dst: 442, about: [948, 976], truth: {verdict: cause, symptom: acl_deny, loss: 1.0, ended: null, causes: [wall-when-slow], relation: single}}
- id: one-plane
  changes:
  - {id: deploy, at: 1090, kind: app_deploy, app: routing, version: '1.1', bug: {type: omits_route, rule: rack_routes, devices: spine-2-*, dst: 'rack:540'}}
  decoys:
  - {id: flap, at: 1089.9, until: 1092, kind: link_down, links: [[agg-11-1, spine-1-6]]}
  questions:
  - {id: one-plane, at: 1097, src: 60, dst: 540, about: [1040, 1097], truth: {verdict: cause, symptom: no_route, loss: 0.25, ended: null, causes: [deploy], relation: single}}
extra_incidents: {count: 1000, between: [20, 1180]}
recorder_faults:
- {at: 1099, until: 1139, kind: kill, target: busiest}
question_load:
  askers: 50
  per_s: 100
  between: [30, 1200]
  mix: {faulty: 0.6, healthy: 0.4}
  default_window_share: 0.7
  long_window_share: 0.05
  storms:
  - {at: 138, questions: 500, over_s: 2, incident: wall-before-sweeps}
  - {at: 498, questions: 500, over_s: 2, incident: wall-in-sweeps}
  - {at: 618, questions: 500, over_s: 2, incident: gone-in-drain}
  - {at: 858, questions: 500, over_s: 2, incident: gone-in-return}
  - {at: 978, questions: 500, over_s: 2, incident: wall-when-slow}
  - {at: 1098, questions: 500, over_s: 2, incident: one-plane}
must_hold:
  promises: [durable, closed, fresh, no_silent_loss, deterministic, right_answers]
  recorded_share: 1.0
  wait_ms: {p99_worst_minute: 1000}
