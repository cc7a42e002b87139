# Prometheus alert rules. Scrape /metrics on every node: brokers report on the cluster, and each node on itself.
groups:
  - name: baton
    rules:
      # Promise 5: missing data is never silent, so it can be counted.
      - alert: BatonDataUnavailable
        expr: sum(rate(baton_queries_total{outcome=~"missing_data|partial|unavailable"}[5m])) > 0
        labels: {severity: page}
        annotations: {summary: "Queries cannot reach some data. Their errors name the intervals; see `baton status`."}
      # Promise 3: events become visible. A partition is late when its lag is not known to be zero and it has saved nothing for a while.
      - alert: BatonEventsNotSaved
        expr: max by (table) (baton_table_unsaved_seconds) > 15
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Events of {{ $labels.table }} wait in the log. `baton status` says why."}
      - alert: BatonLagGrows
        expr: max by (table) (deriv(baton_table_lag[5m])) > 100
        for: 10m
        labels: {severity: warn}
        annotations: {summary: "Ingestion of {{ $labels.table }} falls behind. Add ingesters."}
      - alert: BatonPartitionSlowed
        expr: max by (table) (baton_table_partitions_slowed) > 0
        for: 1m
        labels: {severity: warn}
        annotations: {summary: "A partition of {{ $labels.table }} cannot read or save. `baton status` says why."}
      # Promise 1: a partition stops rather than leave a gap.
      - alert: BatonPartitionStopped
        expr: max by (table) (baton_table_partitions_stopped) > 0
        labels: {severity: page}
        annotations: {summary: "The log has lost events of {{ $labels.table }}. `baton status` says which, and how to go on."}
      - alert: BatonEventsRejected
        expr: max by (table) (delta(baton_table_rejected[10m])) > 0
        labels: {severity: warn}
        annotations: {summary: "Some events of {{ $labels.table }} are malformed. See sys.rejected."}
      - alert: BatonEventsTooOld
        expr: max by (table) (delta(baton_table_too_old[10m])) > 0
        labels: {severity: warn}
        annotations: {summary: "Some events of {{ $labels.table }} are older than its retention, and were not stored."}
      # Promises 2 and 6: one leader writes the versions that queries pin.
      - alert: BatonNoLeader
        expr: max(baton_leader_reachable) == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No coordinator leads, so no event is saved. Check the coordinators and the catalog."}
      # Promise 4: two copies.
      - alert: BatonUnderReplicated
        expr: max by (table) (baton_table_under_replicated) > 0
        for: 15m
        labels: {severity: warn}
        annotations: {summary: "Segments of {{ $labels.table }} lack copies. Bring a server back, or add one."}
      - alert: BatonNodeDown
        expr: max by (node) (baton_node_state{state=~"away|lost"}) > 0
        for: 2m
        labels: {severity: warn}
        annotations: {summary: "{{ $labels.node }} is silent. Start it, or `baton node forget` it."}
      - alert: BatonClusterTroubled
        expr: max(baton_cluster_problems) > 0
        for: 2m
        labels: {severity: warn}
        annotations: {summary: "Storage refuses something, or a node was started wrongly. See `baton status`."}
      - alert: BatonNodeTroubled
        expr: max by (node) (baton_node_problem) > 0
        for: 2m
        labels: {severity: warn}
        annotations: {summary: "{{ $labels.node }} reports a problem. See `baton status`."}
      - alert: BatonTableTroubled
        expr: max by (table) (baton_table_problem) > 0
        for: 2m
        labels: {severity: warn}
        annotations: {summary: "{{ $labels.table }} has a problem, such as a lost file. See `baton status`."}
      - alert: BatonOverloaded
        expr: sum(rate(baton_queries_total{outcome=~"overloaded|deadline"}[5m])) / sum(rate(baton_queries_total[5m])) > 0.01
        for: 5m
        labels: {severity: warn}
        annotations: {summary: "Queries are refused or run out of time. See sys.queries and sys.tuning."}
      - alert: BatonSlowQueries
        expr: histogram_quantile(0.99, sum by (le) (rate(baton_query_seconds_bucket[5m]))) > 1
        for: 15m
        labels: {severity: warn}
        annotations: {summary: "The 99th percentile is above a second. See sys.queries and sys.tuning."}
      - alert: BatonPanic
        expr: increase(baton_panics_total[10m]) > 0
        labels: {severity: warn}
        annotations: {summary: "{{ $labels.instance }} hit a bug. Its log says where."}
