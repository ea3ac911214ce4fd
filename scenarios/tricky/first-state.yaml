name: first-state
purpose: Pairs that never worked, and old lines that only later began to hurt.
duration_s: 20
fabric: {pod_groups: [{pods: 6, tors_per_pod: 4, planes: [0, 1]}], spines_per_plane: [2, 2], converge_ms: 100}
change_rate: {phases: [{from: 0, to: 20, per_s: 200}], in_use_share: 0.2}
traffic: {packets_per_s: 2000, active_pairs: 40, asked_pair_pps: 1000, background_loss: 0.0002}
history_s: 86400
incidents:
- id: walled
  changes:
  - {id: wall, at: initial, kind: config, file: acl.conf, line: 50, stmt: {type: acl, devices: tor-5, priority: 500, action: deny, src: 'pod:0', dst: 'rack:5'}}
  decoys:
  - {id: reissue, at: 2, kind: app_deploy, app: acl, version: '1.1'}
  - {id: standby, at: 3, kind: app_failover, app: acl}
  questions:
  - {id: walled, at: 8, src: 0, dst: 5, about: [-1000000, 8], truth: {verdict: never_worked, symptom: acl_deny, loss: 1.0, causes: [wall], relation: single}}
  - {id: walled-lately, at: 8, src: 0, dst: 5, about: [4, 8], truth: {verdict: never_worked, causes: [wall], allow_began_unknown: true}}
- id: not-on-the-list
  story: The permit was written for the rack next door.
  changes:
  - {id: default-deny, at: initial, kind: config, file: acl.conf, line: 51, stmt: {type: acl, devices: tor-9, priority: 100, action: deny, src: any, dst: 'rack:9'}}
  - {id: neighbour, at: initial, kind: config, file: acl.conf, line: 52, stmt: {type: acl, devices: tor-9, priority: 200, action: permit, src: 'rack:2', dst: 'rack:9'}}
  questions:
  - {id: not-on-the-list, at: 4, src: 1, dst: 9, about: [-60, 4], truth: {verdict: never_worked, causes: [default-deny], context: [neighbour]}}
- id: unannounced
  changes:
  - {id: forgotten, at: initial, kind: config, file: routing.conf, line: 53, stmt: {type: announce, rack: 13, home: none}}
  questions:
  - {id: unannounced, at: 4, src: 2, dst: 13, about: [-60, 4], pair_pps: 0, truth: {verdict: never_worked, symptom: no_route, causes: [forgotten]}}
- id: made-worse
  story: Half of the pair never worked, and today the rest broke too.
  changes:
  - {id: half, at: initial, kind: config, file: te.conf, line: 54, stmt: {type: route, devices: tor-3, dst: 'rack:17/lo', via: discard}}
  - {id: rest, at: 5, kind: config, file: te.conf, line: 55, stmt: {type: route, devices: agg-4-*, dst: 'rack:17/hi', via: discard}}
  questions:
  - {id: made-worse, at: 10, src: 3, dst: 17, about: [0, 10], truth: {verdict: cause, loss: 0.5, began: 5, causes: [rest], relation: single}}
- id: yesterday
  changes:
  - {id: yesterday, at: -80000, kind: config, file: qos.conf, line: 56, stmt: {type: route, devices: spine-1-1, dst: 'rack:21', via: discard}}
  questions:
  - {id: yesterday, at: 5, src: 4, dst: 21, about: [-300, 5], truth: {verdict: cause, loss: 0.25, began: -80000, causes: [yesterday], relation: single}}
