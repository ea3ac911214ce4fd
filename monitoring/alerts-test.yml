# For `promtool test rules`: the alerts that are too slow to raise on a real cluster in a test.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: a healthy cluster, one of whose nodes is cut off for a minute
    interval: 1m
    input_series:
      - {series: 'fabricwise_shards_missing_copies{cluster="c", node="a"}', values: 0 256 0x20}
      - {series: 'fabricwise_shards_unavailable{cluster="c", node="a"}', values: 0x22}
      - {series: 'fabricwise_overloads_total{cluster="c", node="a", what="skipped_replicas"}', values: 0 1 1x20}
      - {series: 'fabricwise_shards_unavailable{cluster="c", node="b"}', values: 0 256 0x20}
      - {series: 'fabricwise_answers_total{cluster="c", node="a", complete="true"}', values: 0+100x22}
      - {series: 'fabricwise_answers_total{cluster="c", node="a", complete="false"}', values: 0+1x22}
      - {series: 'fabricwise_store_bytes{cluster="c", node="a", tier="changes"}', values: 50x22}
      - {series: 'fabricwise_store_bytes{cluster="c", node="a", tier="packets"}', values: 100x22}
      - {series: 'fabricwise_store_budget_bytes{cluster="c", node="a", tier="changes"}', values: 100x22}
      - {series: 'fabricwise_store_budget_bytes{cluster="c", node="a", tier="packets"}', values: 100x22}
      - {series: 'fabricwise_credential_expiry_timestamp_seconds{cluster="c", node="a"}', values: 9000000x22}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[20m])', eval_time: 20m, exp_samples: []}

  - name: everything is wrong
    interval: 1m
    input_series:
      - {series: 'fabricwise_shards_missing_copies{cluster="c", node="a"}', values: 256x22}
      - {series: 'fabricwise_shards_unavailable{cluster="c", node="a"}', values: 256x22}
      - {series: 'fabricwise_answers_total{cluster="c", node="a", complete="true"}', values: 0+10x22}
      - {series: 'fabricwise_answers_total{cluster="c", node="a", complete="false"}', values: 0+10x22}
      - {series: 'fabricwise_devices_with_gaps{cluster="c", node="a", stream="state"}', values: 1x22}
      - {series: 'fabricwise_store_refusing{cluster="c", node="a", tier="changes"}', values: 1x22}
      - {series: 'fabricwise_store_bytes{cluster="c", node="a", tier="changes"}', values: 95x22}
      - {series: 'fabricwise_store_budget_bytes{cluster="c", node="a", tier="changes"}', values: 100x22}
      - {series: 'fabricwise_overloads_total{cluster="c", node="a", what="shed_packets"}', values: 0+10x22}
      - {series: 'fabricwise_streams_disputed{cluster="c", node="a"}', values: 1x22}
      - {series: 'fabricwise_request_wait_seconds_bucket{cluster="c", route="/v1/why", le="1.0"}', values: 0+9x22}
      - {series: 'fabricwise_request_wait_seconds_bucket{cluster="c", route="/v1/why", le="2.5"}', values: 0+10x22}
      - {series: 'fabricwise_request_wait_seconds_bucket{cluster="c", route="/v1/why", le="+Inf"}', values: 0+10x22}
      - {series: 'fabricwise_frame_wait_seconds_bucket{cluster="c", le="1.0"}', values: 0+9x22}
      - {series: 'fabricwise_frame_wait_seconds_bucket{cluster="c", le="2.5"}', values: 0+10x22}
      - {series: 'fabricwise_frame_wait_seconds_bucket{cluster="c", le="+Inf"}', values: 0+10x22}
      - {series: 'fabricwise_credential_expiry_timestamp_seconds{cluster="c", node="a"}', values: 86400x22}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="FabricwiseCopiesMissing"}', value: 1}
          - {labels: '{alertname="FabricwiseShardsUnavailable"}', value: 1}
          - {labels: '{alertname="FabricwiseAnswersIncomplete"}', value: 1}
          - {labels: '{alertname="FabricwiseGaps"}', value: 1}
          - {labels: '{alertname="FabricwiseRefusingChanges"}', value: 1}
          - {labels: '{alertname="FabricwiseDiskFilling"}', value: 1}
          - {labels: '{alertname="FabricwiseReplicasDisagree"}', value: 1}
          - {labels: '{alertname="FabricwiseSlowQuestions"}', value: 1}
          - {labels: '{alertname="FabricwiseSlowAcknowledgements"}', value: 1}
          - {labels: '{alertname="FabricwiseOverloaded"}', value: 1}
          - {labels: '{alertname="FabricwiseCredentialExpiring"}', value: 1}

  - name: no node can be scraped
    interval: 1m
    input_series:
      - {series: 'up{job="fabricwise", instance="a"}', values: 0x5}
      - {series: 'up{job="fabricwise", instance="b"}', values: 1 1 0x3}
    promql_expr_test:
      - {expr: 'count(ALERTS{severity="critical", alertstate="firing"})', eval_time: 1m, exp_samples: []}
      - {expr: 'count(ALERTS{severity="critical", alertstate="firing"})', eval_time: 4m, exp_samples: [{labels: '{}', value: 1}]}
