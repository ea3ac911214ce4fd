name: catching-up
purpose: The load of oncall.yaml without its questions, and a recorder that is dead for 40 s.
seed: 90317
duration_s: 150
recorders: {count: 5, cores_each: 3, one_machine: true, packet_budget_gib: 2}
fabric:
  pod_groups: [{pods: 112, tors_per_pod: 48, planes: [0, 1, 2, 3]}]
  spines_per_plane: [44, 44, 44, 44]
  converge_ms: 200
  propagation_ms: {app: [5, 50], switch: [10, 400]}
  totals: {tors: 5376, aggs: 448, spines: 176, cores: 0, switches: 6000}
tables:
  computed_routes: per_rack
  routes: {tor: 5800, agg: 7000, spine: 5800}
  acl_entries: {tor: 300, agg: 100}
  config_lines_per_app: 50000
change_rate:
  phases:
  - {from: 0, to: 20, per_s: 20000}
  - {from: 20, to: 150, per_s: 400000}
  bursts:
  - {at: 40, rules: 50000, over_s: 2, devices: '*'}
  - {at: 109, rules: 50000, over_s: 2, devices: spine-2-*}
  hot:
  - {devices: spine-3-*, share: 0.1}
  - {devices: app-routing, share: 0.4}
  in_use_share: 0.2
  reroute_share: 0.02
traffic: {packets_per_s: 40000000, active_pairs: 1000000, zipf: 0.9, pairs_replaced_per_min: 0.1, asked_pair_pps: 20000}
clocks: {skew_ms: 100, drift_ppm: 50}
recorder_faults:
- {at: 60, until: 100, kind: kill, target: busiest}
must_hold:
  promises: [durable]
  recorded_share: 1.0
