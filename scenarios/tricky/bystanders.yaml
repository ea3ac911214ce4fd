name: bystanders
purpose: Other apps have bugs of their own, on other racks and switches. That leaves the answer complete.
duration_s: 14
fabric: {pod_groups: [{pods: 3, tors_per_pod: 2, planes: [0, 1]}], spines_per_plane: 1}
recorders: {count: 1}
incidents:
- id: omitted
  changes:
  - {id: bug, at: 6, kind: app_deploy, app: routing, version: '3.1', bug: {type: omits_route, rule: agg_routes, devices: agg-1-0, dst: 'rack:2'}}
  decoys:
  - {id: rolled-back, at: 2, until: 4, kind: app_deploy, app: mirror, version: '3.1', bug: {type: omits_route, rule: taps, devices: agg-2-1, dst: 'rack:5'}}
  - {id: dormant, at: 5, kind: app_deploy, app: te, version: '3.1', bug: {type: omits_route, rule: pools, devices: agg-2-1, dst: 'rack:4', declared: false, during: [10, 14]}}
  questions:
  - {id: while-dormant, at: 9, src: 0, dst: 2, about: [0, 9], truth: {verdict: cause, causes: [bug], relation: single}}
  - {id: once-awake, at: 13, src: 0, dst: 2, about: [0, 13], truth: {verdict: cause, causes: [bug], relation: single}}
