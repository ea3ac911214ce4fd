name: load beside the promise check
purpose: Keeps the recorders busy with changes, packets and questions. The check sets its length and rates.
seed: 4
duration_s: $seconds
fabric:
  pod_groups: [{pods: 6, tors_per_pod: 12, planes: [0, 1, 2]}]
  spines_per_plane: 3
tables: {routes: {tor: 200, agg: 300, spine: 200}, config_lines_per_app: 1000}
change_rate:
  phases: [{from: 0, to: $seconds, per_s: $changes}]
  in_use_share: 0.05
traffic: {packets_per_s: $packets, active_pairs: 1000, zipf: 0.9}
extra_incidents: {count: 6, between: [1, 10]}
question_load: {askers: 4, per_s: 5, between: [8, $seconds], mix: {faulty: 0.5, healthy: 0.5}}
must_hold: {promises: [durable, closed, no_silent_loss, deterministic]}
