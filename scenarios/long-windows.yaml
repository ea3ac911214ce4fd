name: long-windows
purpose: Questions about up to 30 days of one pair's counts by the second, the last six at once.
duration_s: 20
history_s: 2592000
recorders: {count: 3, cores_each: 1}
fabric: {pod_groups: [{pods: 2, tors_per_pod: 2, planes: [0]}], spines_per_plane: 1}
traffic: {asked_pair_pps: 20, history: {active_pairs: 0, counts_every_s: 1}}
incidents:
- id: none
  changes: []
  questions:
  - {id: quarter, at: 1, src: 0, dst: 3, about: [-900, -1], truth: {verdict: no_fault}}
  - {id: hour, at: 2, src: 0, dst: 3, about: [-3600, -1], truth: {verdict: no_fault}}
  - {id: day, at: 3, src: 0, dst: 3, about: [-86400, -1], truth: {verdict: no_fault}}
  - {id: month, at: 6, src: 0, dst: 3, about: [-2590000, -1], truth: {verdict: no_fault}}
  - {id: month-again, at: 10, src: 0, dst: 3, about: [-2590000, -2], truth: {verdict: no_fault}}
  - {id: storm-1, at: 14, src: 0, dst: 3, about: [-2590000, -11], truth: {verdict: no_fault}}
  - {id: storm-2, at: 14, src: 0, dst: 3, about: [-2590000, -12], truth: {verdict: no_fault}}
  - {id: storm-3, at: 14, src: 0, dst: 3, about: [-2590000, -13], truth: {verdict: no_fault}}
  - {id: storm-4, at: 14, src: 0, dst: 3, about: [-2590000, -14], truth: {verdict: no_fault}}
  - {id: storm-5, at: 14, src: 0, dst: 3, about: [-2590000, -15], truth: {verdict: no_fault}}
  - {id: storm-6, at: 14, src: 0, dst: 3, about: [-2590000, -16], truth: {verdict: no_fault}}
