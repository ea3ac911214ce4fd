name: full-tables
purpose: A table that fills is harmless until a route has to be installed.
duration_s: 20
fabric: {pod_groups: [{pods: 6, tors_per_pod: 4, planes: [0, 1]}], spines_per_plane: [2, 2], converge_ms: 100}
change_rate: {phases: [{from: 0, to: 20, per_s: 200}], in_use_share: 0.2}
traffic: {packets_per_s: 2000, active_pairs: 40, asked_pair_pps: 1000, background_loss: 0.0002}
incidents:
- id: reannounced
  changes:
  - {id: import, at: 2, kind: config, file: routing.conf, line: 80, stmt: {type: import_routes, devices: agg-0-0}}
  - {id: bounce, at: 4, until: 6, kind: config, file: routing.conf, line: 81, stmt: {type: announce, rack: 5, home: none}}
  questions:
  - {id: reannounced, at: 11, src: 0, dst: 5, about: [0, 11], truth: {verdict: cause, symptom: table_full, where: [agg-0-0], loss: 0.5, causes: [import, bounce], relation: joint}}
  - {id: untouched, at: 11, src: 0, dst: 6, about: [0, 11], truth: {verdict: no_fault, causes: []}}
- id: new-rack
  story: A rack is announced for the first time after the table filled.
  changes:
  - {id: leak, at: 3, until: 13, kind: config, file: te.conf, line: 82, stmt: {type: import_routes, devices: agg-2-1}}
  - {id: not-yet, at: initial, until: 6, kind: config, file: routing.conf, line: 83, stmt: {type: announce, rack: 13, home: none}}
  questions:
  - {id: new-rack, at: 11, src: 8, dst: 13, about: [7, 11], truth: {verdict: cause, symptom: table_full, loss: 0.5, causes: [leak], context: [not-yet]}}
  - {id: room-again, at: 18, src: 8, dst: 13, about: [7, 18], truth: {verdict: cause, symptom: table_full, loss: 0.5, ended: 13, causes: [leak], context: [not-yet]}}
- id: rolled-back
  story: A bad version is rolled back, but the route that it took away no longer fits.
  changes:
  - {id: bad-version, at: 2, until: 7, kind: app_deploy, app: routing, version: '2.0', bug: {type: omits_route, rule: rack_routes, devices: tor-16, dst: 'rack:21'}}
  - {id: filled, at: 5, kind: config, file: tenant.conf, line: 84, stmt: {type: import_routes, devices: tor-16}}
  questions:
  - {id: rolled-back, at: 12, src: 16, dst: 21, about: [0, 12], truth: {verdict: cause, symptom: table_full, loss: 1.0, causes: [filled, bad-version], relation: joint}}
- id: bug-long-over
  story: An undeclared bug withholds a route for two seconds, and by then the route no longer fits.
  changes:
  - {id: passing-bug, at: 1, kind: app_deploy, app: ecmp, version: '2.0', bug: {type: omits_route, rule: nightly, devices: tor-14, dst: 'rack:22', during: [4, 6], declared: false}}
  - {id: no-room, at: 3, kind: config, file: routing.conf, line: 85, stmt: {type: import_routes, devices: tor-14}}
  questions:
  - {id: bug-long-over, at: 12, src: 14, dst: 22, about: [0, 12], truth: {verdict: cause, symptom: table_full, loss: 1.0, causes: [no-room, passing-bug], relation: joint}}
