# For promtool. These run the shipped rules with their real durations.
rule_files: [../../../../release/conf/alerts.yaml]
evaluation_interval: 1m
tests:
  - name: a change of lease holder doesn't restart an alert
    interval: 1m
    input_series:
      - {series: 'cleave_ledgers_short_of_copies{instance="a"}', values: '1x19 stale'}
      - {series: 'cleave_ledgers_short_of_copies{instance="b"}', values: '_x20 1x20 0x5'}
    promql_expr_test:
      - {eval_time: 29m, expr: 'count(ALERTS{alertname="CleaveIsShortOfCopies", alertstate="firing"})', exp_samples: []}
      - {eval_time: 31m, expr: 'count(ALERTS{alertname="CleaveIsShortOfCopies", alertstate="firing"})', exp_samples: [{value: 1}]}
      - {eval_time: 43m, expr: 'count(ALERTS{alertname="CleaveIsShortOfCopies", alertstate="firing"})', exp_samples: []}

  - name: signs of lost records
    interval: 1m
    input_series:
      - {series: 'cleave_loss_reports{instance="a"}', values: '0 1 0x20'}
      - {series: 'cleave_commits_beyond_end{instance="a"}', values: '0 1 0x20'}
    promql_expr_test:
      - {eval_time: 1m, expr: 'count(ALERTS{alertname="CleaveHasLostRecords", alertstate="firing"})', exp_samples: [{value: 1}]}
      - {eval_time: 10m, expr: 'count(ALERTS{alertname="CleaveOffsetIsBeyondTheEnd", alertstate="firing"})', exp_samples: [{value: 1}]}
      - {eval_time: 20m, expr: 'count(ALERTS{alertname=~"CleaveHasLost.*|CleaveOffsetIs.*"})', exp_samples: []}

  - name: a store member that refuses
    interval: 1m
    input_series:
      - {series: 'cleave_store_member_refusing{instance="a"}', values: '1x2 0x2'}
    promql_expr_test:
      - {eval_time: 2m, expr: 'count(ALERTS{alertname="CleaveStoreMemberRefuses", alertstate="firing"})', exp_samples: [{value: 1}]}
      - {eval_time: 3m, expr: 'count(ALERTS{alertname="CleaveStoreMemberRefuses", alertstate="firing"})', exp_samples: []}

  - name: a node that is evicted again and again
    interval: 1m
    input_series:
      - {series: 'cleave_node_live{node="1"}', values: '1 0 1 0 1 0 1 0 1x60'}
      - {series: 'cleave_node_live{node="2"}', values: '1 0 1x66'}
    promql_expr_test:
      - {eval_time: 9m, expr: 'count(ALERTS{alertname="CleaveNodeKeepsFailing", alertstate="firing"})', exp_samples: [{value: 1}]}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="CleaveNodeKeepsFailing", alertstate="firing"})', exp_samples: []}

  - name: a lease that keeps changing hands
    interval: 1m
    input_series:
      - {series: 'cleave_fence', values: '1+1x8 9x20'}
    promql_expr_test:
      - {eval_time: 8m, expr: 'count(ALERTS{alertname="CleaveLeaseKeepsChangingHands", alertstate="firing"})', exp_samples: [{value: 1}]}
      - {eval_time: 20m, expr: 'count(ALERTS{alertname="CleaveLeaseKeepsChangingHands", alertstate="firing"})', exp_samples: []}

  - name: a scrub that is behind
    interval: 1m
    input_series:
      - {series: 'cleave_longest_unscrubbed_seconds', values: '500000 500000 100'}
    promql_expr_test:
      - {eval_time: 1m, expr: 'count(ALERTS{alertname="CleaveScrubIsBehind", alertstate="firing"})', exp_samples: [{value: 1}]}
      - {eval_time: 2m, expr: 'count(ALERTS{alertname="CleaveScrubIsBehind", alertstate="firing"})', exp_samples: []}

  - name: a hot partition on an overloaded node
    interval: 1m
    input_series:
      - {series: 'cleave_busiest_partition_appends_per_second', values: '50000x10 20000x10'}
      - {series: 'cleave_backpressure_seconds_total', values: '0+30x10 300x10'}
    promql_expr_test:
      - {eval_time: 9m, expr: 'count(ALERTS{alertname="CleavePartitionIsHot", alertstate="firing"})', exp_samples: [{value: 1}]}
      - {eval_time: 9m, expr: 'count(ALERTS{alertname="CleaveNodeIsOverloaded", alertstate="firing"})', exp_samples: [{value: 1}]}
      - {eval_time: 15m, expr: 'count(ALERTS{alertname="CleavePartitionIsHot", alertstate="firing"})', exp_samples: []}
      - {eval_time: 15m, expr: 'count(ALERTS{alertname="CleaveNodeIsOverloaded", alertstate="firing"})', exp_samples: []}

  - name: a log that stays stalled
    interval: 1m
    input_series:
      - {series: 'cleave_log_stalled_seconds', values: '0 10 70 0'}
    promql_expr_test:
      - {eval_time: 2m, expr: 'count(ALERTS{alertname="CleaveLogIsStalled", alertstate="firing"})', exp_samples: [{value: 1}]}
      - {eval_time: 3m, expr: 'count(ALERTS{alertname="CleaveLogIsStalled", alertstate="firing"})', exp_samples: []}

  - name: one copy left
    interval: 1m
    input_series:
      - {series: 'cleave_fewest_copies', values: '1x6 2'}
    promql_expr_test:
      - {eval_time: 6m, expr: 'count(ALERTS{alertname="CleaveIsDownToOneCopy", alertstate="firing"})', exp_samples: [{value: 1}]}
      - {eval_time: 7m, expr: 'count(ALERTS{alertname="CleaveIsDownToOneCopy", alertstate="firing"})', exp_samples: []}

  - name: no connection to BookKeeper
    interval: 1m
    input_series:
      - {series: 'cleave_bookkeeper_connected', values: '0x3 1'}
    promql_expr_test:
      - {eval_time: 3m, expr: 'count(ALERTS{alertname="CleaveNodeIsCutFromBookKeeper", alertstate="firing"})', exp_samples: [{value: 1}]}
      - {eval_time: 4m, expr: 'count(ALERTS{alertname="CleaveNodeIsCutFromBookKeeper", alertstate="firing"})', exp_samples: []}
