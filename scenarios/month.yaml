name: month
purpose: Questions about any moment of 30 days that hold 205 million changes, before and after a cold restart.
seed: 3007
duration_s: 330
history_s: 2592000
recorders: {count: 3, cores_each: 2, one_machine: true}
fabric:
  pod_groups: [{pods: 112, tors_per_pod: 48, planes: [0, 1, 2, 3]}]
  spines_per_plane: [44, 44, 44, 44]
  converge_ms: 200
tables:
  routes: {tor: 5800, agg: 7000, spine: 5800}
  acl_entries: {tor: 300, agg: 100}
  config_lines_per_app: 50000
change_rate:
  history: {per_s: 40, rollouts_per_day: 4, rollout_changes: 850000, rollout_s: 10}
  phases: [{from: 0, to: 330, per_s: 5000}]
  hot:
  - {devices: spine-3-*, share: 0.1}
  - {devices: app-routing, share: 0.4}
  in_use_share: 0.2
traffic:
  packets_per_s: 200000
  active_pairs: 10000
  zipf: 0.9
  history: {active_pairs: 2000, counts_every_s: 3600}
extra_incidents: {count: 300, between: [-2591000, -100]}
recorder_faults:
- {at: 180, until: 190, kind: cold_restart, target: 'recorder-*', beyond_promise: true}
question_load: {askers: 20, per_s: 10, between: [1, 330], mix: {faulty: 0.6, healthy: 0.4}}
must_hold:
  promises: [durable, closed, fresh, no_silent_loss, deterministic, right_answers]
  recorded_share: 1.0
  wait_ms: {p99: 1000}
  report: [restart_s]
