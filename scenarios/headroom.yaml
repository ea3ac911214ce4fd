name: headroom
purpose: A minute of Tallgrass's peak with no faults, to be run at a rising --load.
seed: 17903
duration_s: 70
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
  - {from: 0, to: 10, per_s: 20000}
  - {from: 10, to: 70, per_s: 400000}
  hot:
  - {devices: spine-3-*, share: 0.1}
  - {devices: app-routing, share: 0.4}
  in_use_share: 0.2
traffic: {packets_per_s: 40000000, active_pairs: 1000000, zipf: 0.9, pairs_replaced_per_min: 0.1}
extra_incidents: {count: 30, between: [5, 60]}
question_load: {askers: 50, per_s: 100, between: [20, 70], mix: {faulty: 0.6, healthy: 0.4}}
must_hold:
  promises: [durable, closed, fresh, no_silent_loss, deterministic, right_answers]
  recorded_share: 1.0
  wait_ms: {max: 1000}
