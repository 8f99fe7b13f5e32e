# Prometheus alert rules for one Cleave cluster. Scrape every process under the job name "cleave", as prometheus.yml does.
# Each alert's runbook is a section of a page under docs/operating. Metrics from the lease holder are aggregated, so that an alert doesn't
# start again when the lease changes hands.
groups:
  - name: cleave
    rules:
      - alert: CleaveCannotChangeItsTable
        expr: absent(cleave_lease_holder == 1) or max(cleave_store_answers) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: There is no lease holder, or no store quorum. Appends go on, but nothing fails over and nothing splits.
          runbook: docs/operating/runbook-store.md#a-lost-store-quorum

      - alert: CleaveIsNotServing
        expr: max(cleave_serving) == 0 unless on() cleave_node_refusing_appends == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Some partitions have no working owner, and their appends are waiting.
          runbook: docs/operating/runbook-nodes.md#a-lost-machine

      - alert: CleaveRefusesAppends
        expr: count(cleave_node_refusing_appends == 1) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} nodes refuse appends, because too few disks have room."
          runbook: docs/operating/runbook-disks.md#a-filling-disk

      - alert: CleaveDiskIsFull
        expr: max by (node) (cleave_node_disk_level) == 2
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The disk of node {{ $labels.node }} is full, and takes no new copies.
          runbook: docs/operating/runbook-disks.md#a-filling-disk

      - alert: CleaveDiskIsFilling
        expr: >
          max by (node) (cleave_node_disk_level) == 1
          or max by (node) (cleave_node_disk_free_bytes / cleave_node_disk_total_bytes) < 0.15
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The disk of node {{ $labels.node }} is nearly full. Add space or nodes, or keep less.
          runbook: docs/operating/runbook-disks.md#a-filling-disk

      - alert: CleaveIsDownToOneCopy
        expr: min(cleave_fewest_copies) < 2
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Some records have only {{ $value }} checked copies.
          runbook: docs/operating/runbook-nodes.md#a-lost-machine

      - alert: CleaveIsShortOfCopies
        expr: max(cleave_ledgers_short_of_copies) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} ledgers are short of copies, and repair hasn't caught up."
          runbook: docs/operating/runbook-nodes.md#a-lost-machine

      - alert: CleaveScrubIsBehind
        expr: max(cleave_longest_unscrubbed_seconds) > 5 * 86400
        labels: {severity: ticket}
        annotations:
          summary: A copy hasn't been read back from its disk for {{ $value | humanizeDuration }}.
          runbook: docs/operating/runbook-disks.md#a-rotting-disk

      - alert: CleaveNodeIsDown
        expr: max by (node) (cleave_node_live + cleave_node_draining) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Node {{ $labels.node }} is down. Start it, or drain it if it is gone for good.
          runbook: docs/operating/runbook-nodes.md#a-lost-machine

      - alert: CleaveHasLostRecords
        expr: cleave_loss_reports > 0
        labels: {severity: page}
        annotations:
          summary: The node at {{ $labels.instance }} has found that a log ends before entries that were acknowledged.
          runbook: docs/operating/runbook-disks.md#a-report-of-lost-records

      - alert: CleaveStoreIsNotTrusted
        expr: cleave_store_distrusted == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The process at {{ $labels.instance }} won't change its store, which may be out of date, retired or a copy.
          runbook: docs/operating/runbook-store.md#a-store-that-isnt-trusted

      - alert: CleaveStoreMemberIsDown
        expr: max by (member) (cleave_store_member_serving) == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Store member {{ $labels.member }} isn't serving. In a store of three, restarting another now loses the quorum.
          runbook: docs/operating/runbook-store.md#a-lost-store-member

      - alert: CleaveStoreMemberRefuses
        expr: cleave_store_member_refusing == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: The store member at {{ $labels.instance }} stays out of the store until a mistake is corrected. Its /readyz says which.
          runbook: docs/operating/runbook-store.md#a-store-member-that-refuses

      - alert: CleaveNodeIsNearItsTopicLimit
        expr: max by (node) (cleave_node_topic_memory_bytes / (cleave_node_topic_memory_limit_bytes > 0)) > 0.8
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Node {{ $labels.node }} has used {{ $value | humanizePercentage }} of its memory for topics. At 100% it refuses new ones.
          runbook: docs/operating/runbook-load.md#too-many-topics

      - alert: CleaveSplitIsStuck
        expr: max(cleave_split_stalled_seconds) > 10
        labels: {severity: ticket}
        annotations:
          summary: A split has made no progress for {{ $value }} s.
          runbook: docs/operating/runbook-load.md#a-stuck-split

      # Set the figure to about half of what one of your nodes can take.
      - alert: CleavePartitionIsHot
        expr: max(cleave_busiest_partition_appends_per_second) > 30000
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: One partition takes {{ $value | humanize }} appends a second.
          runbook: docs/operating/runbook-load.md#a-hot-partition

      - alert: CleaveLeaseKeepsChangingHands
        expr: max(changes(cleave_fence[10m])) > 5
        labels: {severity: ticket}
        annotations:
          summary: The lease keeps changing hands. Look at the store's disks, and at the coordinators' pauses.
          runbook: docs/operating/runbook-store.md#a-lost-store-quorum

      - alert: CleaveNodeKeepsFailing
        expr: max by (node) (resets(cleave_node_live[30m])) > 3
        labels: {severity: ticket}
        annotations:
          summary: Node {{ $labels.node }} has been evicted {{ $value }} times in half an hour.
          runbook: docs/operating/runbook-nodes.md#a-broken-network-link

      - alert: CleaveLogIsStalled
        expr: cleave_log_stalled_seconds > 3
        for: 30s
        labels: {severity: page}
        annotations:
          summary: The node at {{ $labels.instance }} can't write its log, so its appends are waiting.
          runbook: docs/operating/runbook-nodes.md#a-broken-network-link

      - alert: CleaveNodesCannotReachEachOther
        expr: max by (node) (cleave_node_unreachable_peers) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Node {{ $labels.node }} can't connect to {{ $value }} live nodes.
          runbook: docs/operating/runbook-nodes.md#a-broken-network-link

      - alert: CleaveProcessIsCutFromTheStore
        expr: cleave_store_connected == 0 and on() max(cleave_store_answers) == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: The process at {{ $labels.instance }} has no connection to the store, although the store works.
          runbook: docs/operating/runbook-nodes.md#a-broken-network-link

      - alert: CleaveNodeIsCutFromBookKeeper
        expr: cleave_bookkeeper_connected == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The node at {{ $labels.instance }} can't reach BookKeeper's metadata store, so it can't make or recover a ledger.
          runbook: docs/operating/runbook-nodes.md#a-broken-network-link

      - alert: CleaveLogWritesAreSlow
        expr: max by (node) (cleave_node_writes_slow) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Writes to the log of node {{ $labels.node }} take 200 ms or more, and its appends wait for them.
          runbook: docs/operating/runbook-load.md#slow-appends

      # Set the figure to what your writers can bear.
      - alert: CleaveAppendsAreSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(cleave_append_latency_seconds_bucket[2m]))) > 0.25
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The p99 latency of appends at {{ $labels.instance }} is {{ $value | humanizeDuration }}.
          runbook: docs/operating/runbook-load.md#slow-appends

      - alert: CleaveNodeIsOverloaded
        expr: rate(cleave_backpressure_seconds_total[2m]) > 0.2
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The node at {{ $labels.instance }} stops reading appends for {{ $value | humanizePercentage }} of the time.
          runbook: docs/operating/runbook-load.md#slow-appends

      - alert: CleaveStoreMemberIsSlow
        expr: max by (member) (cleave_store_member_slow) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A round trip from the lease holder to store member {{ $labels.member }} takes 200 ms or more.
          runbook: docs/operating/runbook-nodes.md#a-broken-network-link

      - alert: CleaveCoordinatorIsMissing
        expr: max(cleave_coordinators_missing) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} coordinators aren't heard, and couldn't take the lease."
          runbook: docs/operating/runbook-nodes.md#a-process-that-is-down-or-not-ready

      - alert: CleaveProcessIsDown
        expr: up{job="cleave"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The process at {{ $labels.instance }} doesn't answer Prometheus.
          runbook: docs/operating/runbook-nodes.md#a-process-that-is-down-or-not-ready

      - alert: CleaveProcessIsNotReady
        expr: cleave_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The {{ $labels.role }} at {{ $labels.instance }} runs, but isn't ready. Its /readyz says why.
          runbook: docs/operating/runbook-nodes.md#a-process-that-is-down-or-not-ready

      # New records soon take a partition's end past such an offset, so this one doesn't wait.
      - alert: CleaveOffsetIsBeyondTheEnd
        expr: max_over_time(cleave_commits_beyond_end[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: A group on {{ $labels.instance }} has committed an offset that its topic lacks. If it had read that far, records were lost.
          runbook: docs/operating/runbook-disks.md#a-report-of-lost-records

      # Set the figure to what your consumers can make up in a few minutes.
      - alert: CleaveGroupIsFallingBehind
        expr: >
          max by (group) (cleave_group_lag_records) > 100000
          and max by (group) (delta(cleave_group_lag_records[10m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Group {{ $labels.group }} is {{ $value | humanize }} records behind, and losing ground.
          runbook: docs/operating/runbook-load.md#a-group-that-falls-behind

      # For whatever `cleave status` reports that no rule above covers.
      - alert: CleaveHasProblems
        expr: max(cleave_problems) > 0
        for: 2h
        labels: {severity: ticket}
        annotations:
          summary: The status has reported problems for two hours.
          runbook: docs/operating/operations.md#operating-cleave
