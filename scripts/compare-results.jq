# How scripts/compare prints the lines of its results.jsonl. A missing time stands for an error.

def tenths: if . then . * 10 | round / 10 else "miss" end;
def hundredths: if . then . * 100 | round / 100 else "miss" end;
def ms: if . and . >= 20 then round else tenths end;
def gib: (. // 0) / 1024 | tenths;
def geometric_mean: map(values | log) | if length > 0 then add / length | exp else null end;

# Turns {"class/template": value} into [{class, values}].
def by_class: to_entries | group_by(.key | split("/")[0]) | map({class: (.[0].key | split("/")[0]), values: map(.value)});

def describe_step($seconds):
  "  \(.qps) \(if .passed then "ok" else "FAIL" end) p50 \(.p50_ms | ms) p99 \(.p99_ms | ms) \(
    [.classes | to_entries[]
      | "\(.key[:3]) \(.value.p99_ms | ms)\(if .value.errors > 0 then "(\(.value.errors) err)" else "" end)"]
    | join(" ")) late \(.sender_delay_max_ms) vis \(.visibility | "\(.p50_ms | ms)/\(.p99_ms | ms)") cores \(
    .cpu_s / $seconds | tenths) GiB \(.rss_anon_mb | gib)/\(.rss_mb / 1024 | round) live \(.live_events / 1e6 | round)M";

def describe_steps:
  .seconds as $seconds
  | ["wrong \(.wrong)/\(.checked) passes \(.max_qps) within limits \(.max_qps_within_limits)",
      (.steps[] | describe_step($seconds)), (.error_kinds[:3][]? | .[:120])]
  | join("\n");

# Each class has its geometric mean, then its templates in the workload's order.
def describe_singles:
  ["wrong \(.wrong)/\(.checked) err \(.errors) GiB \(.peak_anon_mb | gib) mean \([.median_ms[]] | geometric_mean | hundredths)",
    (.median_ms | by_class[] | "  \(.class) \(.values | geometric_mean | ms): \(.values | map(ms | tostring) | join(" "))")]
  | join("\n");

def describe:
  "\(.system) \(.round) \(.phase) " +
    if .steps then describe_steps elif .median_ms then describe_singles else del(.system, .round, .phase) | tojson end;

# Each template's median over a system's rounds. An error ranks above every time.
def median_times($system; $phase):
  [.[] | select(.system == $system and .phase == $phase) | .median_ms // {} | to_entries[]]
  | group_by(.key)
  | map({key: .[0].key, value: (map(.value // infinite) | sort | .[length / 2 | floor])})
  | from_entries;

# Below 1, the first system is the faster. A template that either system failed is named, and left out of the means.
def ratios($ours; $theirs):
  ("single-raw", "single") as $phase
  | median_times($theirs; $phase) as $their_ms
  | median_times($ours; $phase) | to_entries | map(select($their_ms[.key]))
  | map(select([.value, $their_ms[.key]] | any(isinfinite)) | .key) as $failed
  | map(select(.key | IN($failed[]) | not) | .value /= $their_ms[.key])
  | select(length > 0)
  | "\($ours) / \($theirs), \($phase): \(from_entries | by_class | map("\(.class) \(.values | geometric_mean | hundredths)") | join(", "))"
    + "; worst \(max_by(.value) | "\(.key) \(.value | hundredths)")"
    + if $failed == [] then "" else "; FAILED \($failed | join(" "))" end;
