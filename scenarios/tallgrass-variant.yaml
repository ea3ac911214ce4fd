name: tallgrass-variant
purpose: Tallgrass with another seed, skew and incidents, to check what was tuned on that one.
seed: 7741
duration_s: 180
recorders: {count: 5, cores_each: 3, one_machine: true, packet_budget_gib: 4}
fabric:
  pod_groups: [{pods: 112, tors_per_pod: 48, planes: [0, 1, 2, 3]}]
  spines_per_plane: [44, 44, 44, 44]
  converge_ms: 200
  totals: {tors: 5376, aggs: 448, spines: 176, cores: 0, switches: 6000}
tables:
  computed_routes: per_rack
  routes: {tor: 5800, agg: 7000, spine: 5800}
  acl_entries: {tor: 300, agg: 100}
  config_lines_per_app: 50000
change_rate:
  phases:
  - {from: 0, to: 20, per_s: 20000}
  - {from: 20, to: 170, per_s: 400000}
  - {from: 170, to: 180, per_s: 20000}
  bursts:
  - {at: 40, rules: 50000, over_s: 2, devices: '*'}
  - {at: 109, rules: 50000, over_s: 2, devices: spine-0-*}
  hot:
  - {devices: spine-3-*, share: 0.1}
  - {devices: app-routing, share: 0.4}
  in_use_share: 0.2
traffic: {packets_per_s: 40000000, active_pairs: 1000000, zipf: 1.05, pairs_replaced_per_min: 0.1, asked_pair_pps: 20000}
clocks: {skew_ms: 100, drift_ppm: 50}
incidents:
- id: discard
  story: A discard route for half a rack lands in the middle of a rollout.
  changes:
  - {id: sink, at: 41, kind: config, file: mitigation.conf, line: 20417, stmt: {type: route, devices: agg-3-*, dst: 'rack:2222/lo', via: discard}}
  decoys:
  - {id: near, at: 41.01, kind: config, file: qos.conf, line: 88, stmt: {type: qos, devices: agg-3-*, dst: 'rack:2222'}}
  - {id: deploy-te, at: 40.9, kind: app_deploy, app: te, version: '1.1'}
  questions:
  - {id: discard, at: 50, src: 150, dst: 2222, about: [0, 50],
     truth: {verdict: cause, symptom: discard, where: [agg-3-0, agg-3-1, agg-3-2, agg-3-3], loss: 0.5, ended: null, causes: [sink], relation: single}}
- id: ten-spines
  story: Ten paths in 176 lose their route just as a recorder dies.
  changes:
  - {id: deploy, at: 110, kind: app_deploy, app: routing, version: '1.1', bug: {type: omits_route, rule: rack_routes, devices: 'spine-2-1?', dst: 'rack:1311'}}
  decoys:
  - {id: flap, at: 109.9, until: 115, kind: link_down, links: [[agg-27-1, spine-1-6]]}
  questions:
  - {id: ten-spines, at: 120, src: 5000, dst: 1311, about: [60, 120],
     truth: {verdict: cause, symptom: no_route, where: [spine-2-10, spine-2-11, spine-2-12, spine-2-13, spine-2-14, spine-2-15, spine-2-16, spine-2-17, spine-2-18, spine-2-19], loss: 0.0568, ended: null, causes: [deploy], relation: single}}
extra_incidents: {count: 200, between: [20, 160]}
recorder_faults:
- {at: 65, until: 80, kind: pause, target: recorder-1}
- {at: 110, until: 150, kind: kill, target: busiest}
question_load:
  askers: 50
  per_s: 100
  between: [30, 170]
  mix: {faulty: 0.6, healthy: 0.4}
  storms: [{at: 130, questions: 500, over_s: 2, incident: ten-spines}]
must_hold:
  promises: [durable, closed, fresh, no_silent_loss, deterministic, right_answers]
  recorded_share: 1.0
  wait_ms: {p99: 100, p99_one_down: 100, max: 1000}
