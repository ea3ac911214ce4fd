name: tenfold
purpose: >
  Ten fabrics like Tallgrass's under a core tier, with a recorder killed at peak. With --zones 1, 2, 4
  and 8 it is the same load in proportion on 5, 10, 20 and 40 recorders, so its incidents lie in zone 0.
seed: 60064
duration_s: 90
recorders: {count: 50, cores_each: 4, one_machine: false, packet_budget_gib: 4}
fabric:
  pod_groups: [{pods: 1120, tors_per_pod: 48, planes: [0, 1, 2, 3]}]
  zones: 10
  spines_per_plane: 44
  cores_per_plane: 16
  converge_ms: 200
  totals: {tors: 53760, aggs: 4480, spines: 1760, cores: 64, switches: 60064}
tables:
  computed_routes: per_pod
  routes: {tor: 5800, agg: 7000, spine: 5800, core: 5800}
  acl_entries: {tor: 300, agg: 100}
  config_lines_per_app: 500000
change_rate:
  phases:
  - {from: 0, to: 10, per_s: 200000}
  - {from: 10, to: 85, per_s: 4000000}
  - {from: 85, to: 90, per_s: 200000}
  bursts: [{at: 20, rules: 500000, over_s: 2, devices: '*'}]
  hot:
  - {devices: spine-3-*, share: 0.1}
  - {devices: app-routing, share: 0.4}
  in_use_share: 0.2
traffic: {packets_per_s: 400000000, active_pairs: 10000000, zipf: 0.9, pairs_replaced_per_min: 0.1, asked_pair_pps: 20000}
clocks: {skew_ms: 100, drift_ppm: 50}
incidents:
- id: discard
  story: A discard route for half a rack lands in the middle of a rollout.
  changes:
  - {id: sink, at: 21, kind: config, file: mitigation.conf, line: 20417, stmt: {type: route, devices: agg-0-*, dst: 'rack:903/hi', via: discard}}
  decoys:
  - {id: near, at: 21.01, kind: config, file: qos.conf, line: 88, stmt: {type: qos, devices: agg-0-*, dst: 'rack:903'}}
  - {id: deploy-te, at: 20.9, kind: app_deploy, app: te, version: '1.1'}
  questions:
  - {id: discard, at: 30, src: 17, dst: 903, about: [0, 30],
     truth: {verdict: cause, symptom: discard, where: [agg-0-0, agg-0-1, agg-0-2, agg-0-3], loss: 0.5, ended: null, causes: [sink], relation: single}}
- id: one-spine
  story: One path in 176 loses its route just as a recorder dies.
  changes:
  - {id: deploy, at: 45, kind: app_deploy, app: routing, version: '1.1', bug: {type: omits_route, rule: rack_routes, devices: spine-0-31, dst: 'rack:2604'}}
  decoys:
  - {id: flap, at: 44.9, until: 50, kind: link_down, links: [[agg-54-1, spine-1-6]]}
  questions:
  - {id: one-spine, at: 55, src: 4100, dst: 2604, about: [30, 55],
     truth: {verdict: cause, symptom: no_route, where: [spine-0-31], loss: 0.00568, ended: null, causes: [deploy], relation: single}}
extra_incidents: {count: 100, between: [10, 75]}
recorder_faults:
- {at: 45, until: 70, kind: kill, target: recorder-2}
question_load: {askers: 50, per_s: 100, between: [20, 85], mix: {faulty: 0.6, healthy: 0.4}}
must_hold:
  promises: [durable, closed, fresh, no_silent_loss, deterministic, right_answers]
  recorded_share: 1.0
  wait_ms: {p99: 250, p99_one_down: 250}
