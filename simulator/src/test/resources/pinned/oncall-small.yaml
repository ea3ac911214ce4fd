name: oncall-small
purpose: The faults and questions of oncall.yaml, on 128 switches, which is enough for the forwarding index.
seed: 90317
duration_s: 100
recorders: {count: 3, cores_each: 1, one_machine: true}
fabric:
  pod_groups: [{pods: 6, tors_per_pod: 12, planes: [0, 1, 2, 3]}]
  spines_per_plane: [8, 8, 8, 8]
  converge_ms: 200
  propagation_ms: {app: [5, 50], switch: [10, 400]}
  totals: {tors: 72, aggs: 24, spines: 32, cores: 0, switches: 128}
tables:
  computed_routes: per_rack
  routes: {tor: 120, agg: 140, spine: 120}
  acl_entries: {tor: 10, agg: 5}
  config_lines_per_app: 500
change_rate:
  phases: [{from: 0, to: 100, per_s: 1000}]
  in_use_share: 0.2
  reroute_share: 0.02
traffic: {packets_per_s: 2000, active_pairs: 200, zipf: 0.9, pairs_replaced_per_min: 0.1, asked_pair_pps: 100}
clocks: {skew_ms: 100, drift_ppm: 50}
incidents:
- id: discard
  story: A discard route for half a rack is rolled out in the middle of other work.
  changes:
  - {id: sink, at: 11, rollout_s: 4, kind: config, file: mitigation.conf, line: 217, stmt: {type: route, devices: agg-0-*, dst: 'rack:63/hi', via: discard}}
  decoys:
  - {id: near, at: 11.01, kind: config, file: qos.conf, line: 88, stmt: {type: qos, devices: agg-0-*, dst: 'rack:63'}}
  - {id: deploy-te, at: 10.9, kind: app_deploy, app: te, version: '1.1'}
  questions:
  - {id: discard, at: 20, src: 7, dst: 63, about: [0, 20], truth: {verdict: cause, symptom: discard, loss: 0.5, ended: null, causes: [sink], relation: single}}
- id: wall
  story: A filter shuts a whole pod, and is later taken back one switch at a time.
  changes:
  - {id: wall, at: 28, until: 60, rollout_s: 6, kind: config, file: acl.conf, line: 310, stmt: {type: acl, devices: agg-3-*, priority: 500, action: deny, src: any, dst: 'pod:3'}}
  decoys:
  - {id: deploy-acl, at: 25, kind: app_deploy, app: acl, version: '1.1'}
  questions:
  - {id: wall, at: 38, src: 55, dst: 40, about: [20, 38], truth: {verdict: cause, symptom: acl_deny, loss: 1.0, ended: null, causes: [wall], relation: single}}
  - {id: wall-being-repaired, at: 75, src: 55, dst: 40, about: [50, 63], truth: {verdict: cause, symptom: acl_deny, causes: [wall], relation: single}}
- id: one-plane
  story: A new routing version leaves one rack out on every spine of a plane.
  changes:
  - {id: deploy, at: 50, kind: app_deploy, app: routing, version: '1.1', bug: {type: omits_route, rule: rack_routes, devices: spine-2-*, dst: 'rack:26'}}
  decoys:
  - {id: flap, at: 49.9, until: 52, kind: link_down, links: [[agg-2-1, spine-1-6]]}
  questions:
  - {id: one-plane, at: 57, src: 50, dst: 26, about: [30, 57], truth: {verdict: cause, symptom: no_route, loss: 0.25, ended: null, causes: [deploy], relation: single}}
- id: pinned
  story: A link fails under a route that was pinned to it long before.
  changes:
  - {id: pin, at: 5, kind: config, file: te.conf, line: 120, stmt: {type: route, devices: tor-30, dst: 'rack:52', via: agg-2-1}}
  - {id: cut, at: 70, kind: link_down, links: [[tor-30, agg-2-1]]}
  questions:
  - {id: pinned, at: 80, src: 30, dst: 52, about: [60, 80], truth: {verdict: cause, symptom: dead_next_hop, where: [tor-30], loss: 1.0, ended: null, causes: [pin, cut], relation: joint}}
- id: withdrawn
  story: A rack's announcement is deleted.
  changes:
  - {id: gone, at: 85, kind: config, file: routing.conf, line: 318, stmt: {type: announce, rack: 17, home: none}}
  questions:
  - {id: withdrawn, at: 91, src: 70, dst: 17, about: [70, 91], truth: {verdict: cause, symptom: no_route, loss: 1.0, ended: null, causes: [gone], relation: single}}
extra_incidents: {count: 10, between: [10, 85]}
question_load:
  askers: 10
  per_s: 2
  between: [20, 98]
  mix: {faulty: 0.6, healthy: 0.4}
  default_window_share: 0.7
  storms:
  - {at: 22, questions: 10, over_s: 1, incident: discard}
  - {at: 40, questions: 10, over_s: 1, incident: wall}
  - {at: 58, questions: 10, over_s: 1, incident: one-plane}
  - {at: 92, questions: 10, over_s: 1, incident: withdrawn}
must_hold:
  promises: [right_answers]
