# The figures of docs/benchmarks.md, from a run's summary.json and cost.json. One that the run lacks is left out.
def hundredths: . * 100 | round / 100;
def seconds: if . < 1e12 then . / 1000 | hundredths else "never" end;
def each(f): map(f | tostring) | join(",");
def figure(name; f): select(. != null and . != 0) | "\(name) \(f)";
(.[1] // {}) as $cost | .[0] | [
  "p99 \(.storms | each(.wait_ms.p99 | seconds))",
  "p50 \(.storms | each(.wait_ms.p50 | seconds))",
  "saved \(.storms | each(.saved_ms.p99 | seconds))",
  (.storms | select(length > 1) | "last/first \(.[-1].wait_ms.p99 / .[0].wait_ms.p99 | hundredths)"),
  "unfinished \(.storms | map(.unfinished) | add)",
  "sent \(.storms | map(.packets_per_device.sent) | max)",
  "lag \(.host_lag_ms_max | seconds)",
  (.host_queue_ms_max | figure("queue"; seconds)),
  (.waits_count | figure("counts"; .)),
  (.lapsed_devices | figure("lapsed"; .)),
  ($cost.storms // [$cost.storm_cpu_us_per_device // empty | {cpu_us_per_device: ., peak_rss_mb: $cost.peak_rss_mb}] | select(.[0].cpu_us_per_device > 0)
    | "storm-us \(each(.cpu_us_per_device | round)) MB \(each(.peak_rss_mb | round))"),
  ($cost.storm_net_cpu_us_per_device | figure("net-us"; round)),
  ($cost.report_cpu_us | figure("report-us"; round)),
  ($cost.calm_cores | figure("calm-cores"; hundredths)),
  ($cost.calm_cores_busiest_node | figure("busiest"; hundredths)),
  ($cost.end_cores | figure("end-cores"; hundredths)),
  ($cost.settle_s | figure("settle"; round))
] | join(" ")
