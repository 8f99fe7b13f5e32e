# Prometheus alert rules for one Cleave cluster. Scrape /metrics of every coordinator under the job name "cleave".
# Each alert's runbook is a section of docs/operations.md.
groups:
  - name: cleave
    rules:
      - alert: CleaveCannotChangeItsTable
        expr: absent(cleave_lease_holder == 1) or cleave_store_answers == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: There is no lease holder, or no store quorum. Appends go on, but nothing fails over and nothing splits.
          runbook: docs/operations.md#a-lost-store-quorum

      - alert: CleaveIsNotServing
        expr: cleave_serving == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Some partitions have no working owner, and their appends are waiting.
          runbook: docs/operations.md#a-lost-machine

      - alert: CleaveIsDownToOneCopy
        expr: cleave_fewest_copies < 2
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Some records have only {{ $value }} checked copies.
          runbook: docs/operations.md#a-lost-machine

      - alert: CleaveIsShortOfCopies
        expr: cleave_ledgers_short_of_copies > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} ledgers are short of copies, and repair hasn't caught up."
          runbook: docs/operations.md#a-lost-machine

      - alert: CleaveScrubIsBehind
        expr: cleave_longest_unscrubbed_seconds > 5 * 86400
        labels: {severity: ticket}
        annotations:
          summary: A copy hasn't been read back from its disk for {{ $value | humanizeDuration }}.
          runbook: docs/operations.md#a-rotting-disk

      - alert: CleaveNodeIsDown
        expr: cleave_node_live == 0 and cleave_node_draining == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Node {{ $labels.node }} is down. Start it, or drain it if it is gone for good.
          runbook: docs/operations.md#a-lost-machine

      - alert: CleaveSplitIsStuck
        expr: cleave_split_stalled_seconds > 10
        labels: {severity: ticket}
        annotations:
          summary: A split has made no progress for {{ $value }} s.
          runbook: docs/operations.md#a-stuck-split

      # Set the figure to about half of what one of your nodes can take.
      - alert: CleavePartitionIsHot
        expr: cleave_busiest_partition_appends_per_second > 30000
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: One partition takes {{ $value | humanize }} appends a second.
          runbook: docs/operations.md#a-hot-partition

      - alert: CleaveLeaseKeepsChangingHands
        expr: changes(cleave_fence[10m]) > 5
        labels: {severity: ticket}
        annotations:
          summary: The lease keeps changing hands. Look at the store's disks, and at the coordinators' pauses.
          runbook: docs/operations.md#a-lost-store-quorum
