name: bugs-undeclared
purpose: Each kind of controller bug, with its rule undeclared.
duration_s: 20
fabric: {pod_groups: [{pods: 6, tors_per_pod: 4, planes: [0, 1]}], spines_per_plane: [2, 2], converge_ms: 100}
change_rate: {phases: [{from: 0, to: 20, per_s: 200}], in_use_share: 0.2}
traffic: {packets_per_s: 2000, active_pairs: 40, asked_pair_pps: 1000, background_loss: 0.0002}
history_s: 7200
incidents:
- id: kept-by-later-versions
  changes:
  - {id: first-bad, at: -7000, kind: app_deploy, app: routing, version: '1.1', bug: {type: omits_route, rule: rack_routes, devices: agg-1-*, dst: 'rack:5', declared: false}}
  decoys:
  - {id: later, at: -3000, kind: app_deploy, app: routing, version: '1.2'}
  - {id: latest, at: 2, kind: app_deploy, app: routing, version: '1.10'}
  questions:
  - {id: kept, at: 7, src: 0, dst: 5, about: [0, 7], truth: {verdict: cause, symptom: no_route, loss: 1.0, causes: [first-bad], relation: single}}
- id: for-a-while
  changes:
  - {id: timed, at: -100, kind: app_deploy, app: te, version: '3.0', bug: {type: wrong_next_hop, rule: steer, devices: spine-0-1, dst: 'rack:9', via: agg-0-0, during: [4, 9], declared: false}}
  questions:
  - {id: not-yet, at: 3, src: 1, dst: 9, about: [-200, 3], truth: {verdict: no_fault, causes: []}}
  - {id: for-a-while, at: 14, src: 1, dst: 9, about: [0, 14], truth: {verdict: cause, symptom: loop, loss: 0.25, ended: 9, causes: [timed], relation: single}}
- id: dead-member
  changes:
  - {id: blind, at: -5000, kind: app_deploy, app: ecmp, version: '1.1', bug: {type: keeps_dead_member, rule: members, devices: tor-2, declared: false}}
  - {id: cut, at: 5, kind: link_down, links: [[tor-2, agg-0-1]]}
  decoys:
  - {id: other-cut, at: 5.01, kind: link_down, links: [[agg-3-0, spine-0-0]]}
  questions:
  - {id: dead-member, at: 12, src: 2, dst: 13, about: [0, 12], truth: {verdict: cause, symptom: dead_next_hop, loss: 0.5, causes: [blind, cut], relation: joint}}
- id: widened
  changes:
  - {id: narrow, at: initial, kind: config, file: acl.conf, line: 90, stmt: {type: acl, devices: agg-4-*, priority: 500, action: deny, src: 'rack:3', dst: 'rack:16/lo', port: 443}}
  - {id: aggregator, at: 6, kind: app_deploy, app: acl, version: '1.1', bug: {type: widens_match, rule: compile, of: narrow, dst: 'pod:4', declared: false}}
  questions:
  - {id: widened, at: 11, src: 3, dst: 17, about: [0, 11], truth: {verdict: cause, symptom: acl_deny, loss: 0.25, causes: [aggregator, narrow], relation: joint}}
  - {id: as-written-and-more, at: 11, src: 3, dst: 16, about: [0, 11], truth: {verdict: cause, symptom: acl_deny, loss: 0.25, began: 6, causes: [aggregator, narrow], relation: joint}}
- id: resurrected
  changes:
  - {id: old-block, at: -6000, kind: config, file: mitigation.conf, line: 91, stmt: {type: route, devices: tor-4, dst: 'rack:21', via: discard}}
  - {id: lifted, at: -4000, kind: config, removes: old-block}
  - {id: stale-state, at: -2000, kind: app_deploy, app: mitigation, version: '1.1', bug: {type: replays_removed_line, rule: restore, of: old-block, declared: false}}
  - {id: takeover, at: 7, kind: app_failover, app: mitigation}
  decoys:
  - {id: harmless-takeover, at: -3000, kind: app_failover, app: mitigation}
  - {id: other-takeover, at: 7.01, kind: app_failover, app: te}
  questions:
  - {id: resurrected, at: 12, src: 4, dst: 21, about: [0, 12], truth: {verdict: cause, symptom: discard, loss: 1.0, causes: [stale-state, takeover], context: [old-block]}}
- id: rewritten
  changes:
  - id: slip
    at: 8
    kind: app_deploy
    app: topology
    version: '1.1'
    bug: {type: rewrite, rule: usable_uplinks, declared: false,
          text: 'uplink(@"app-topology", S, N) :- cable(@"inventory", S, N, "up"), not blocked(@"app-topology", S, N), S != "tor-7"'}
  questions:
  - {id: rewritten, at: 13, src: 7, dst: 22, about: [0, 13], truth: {verdict: cause, symptom: no_route, loss: 1.0, causes: [slip], relation: single}}
