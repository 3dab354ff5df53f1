# One line from a run's summary.json and cost.json.
def ms: if type == "number" and . < 1e12 then round else "never" end;
.[0] as $run | .[1] as $cost | [
  ($run.storms[0] // empty
    | "wait \([.wait_ms | .p50, .p99, .max | ms] | map(tostring) | join("/"))",
      if $run.name == "uneven" then "groups \([.groups[].wait_ms.p99 | ms | tostring] | join(","))" else empty end,
      "cpu \($cost.storm_cpu_us_per_device | round) busiest \($cost.storm_busiest_over_median * 100 | round / 100)"),
  ($run.recoveries[-1] // empty | "back \(.reported_ms | ms)"),
  "lag \($run.host_lag_ms_max | round) MB \($cost.peak_rss_mb | round)",
  if $run.lapsed_devices > 0 then "lapsed \($run.lapsed_devices)" else empty end,
  if $run.waits_count then empty else "low \([$run.regions[].deliverable_min] | min)" end
] | join(" ")
