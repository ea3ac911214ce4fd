name: endurance
purpose: Half an hour of Tallgrass's peak load, with packets at their budget, and changes and counts expiring after ten minutes.
seed: 1800
duration_s: 1800
retention_s: 600
recorders: {count: 5, cores_each: 3, one_machine: true, packet_budget_gib: 4}
fabric:
  pod_groups: [{pods: 112, tors_per_pod: 48, planes: [0, 1, 2, 3]}]
  spines_per_plane: [44, 44, 44, 44]
  converge_ms: 200
tables:
  routes: {tor: 5800, agg: 7000, spine: 5800}
  acl_entries: {tor: 300, agg: 100}
  config_lines_per_app: 50000
change_rate:
  phases:
  - {from: 0, to: 20, per_s: 20000}
  - {from: 20, to: 1800, per_s: 400000}
  hot:
  - {devices: spine-3-*, share: 0.1}
  - {devices: app-routing, share: 0.4}
  in_use_share: 0.2
traffic: {packets_per_s: 40000000, active_pairs: 1000000, zipf: 0.9, pairs_replaced_per_min: 0.1, asked_pair_pps: 20000}
clocks: {skew_ms: 100, drift_ppm: 50}
incidents:
- id: outlives-its-time
  story: A line and a deploy from the first minute are still blamed when that minute has long been swept.
  changes:
  - {id: sink, at: 41, kind: config, file: mitigation.conf, line: 20417, stmt: {type: route, devices: agg-0-*, dst: 'rack:903/hi', via: discard}}
  - {id: deploy, at: 50, kind: app_deploy, app: routing, version: '1.1', bug: {type: omits_route, rule: rack_routes, devices: spine-0-31, dst: 'rack:2604'}}
  questions:
  - {id: line, at: 1790, src: 17, dst: 903, about: [1730, 1790], truth: {verdict: cause, symptom: discard, causes: [sink]}}
  - {id: deploy, at: 1791, src: 4100, dst: 2604, about: [1730, 1790], truth: {verdict: cause, symptom: no_route, causes: [deploy]}}
extra_incidents: {count: 600, between: [20, 1780]}
question_load: {askers: 50, per_s: 100, between: [30, 1800], mix: {faulty: 0.6, healthy: 0.4}}
must_hold:
  promises: [durable, closed, fresh, no_silent_loss, deterministic, right_answers]
  recorded_share: 1.0
  wait_ms: {p99: 100, max: 1000}
