package deploy_test

import (
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"prearm/internal/core/alarm"
	"prearm/internal/core/health"
	"prearm/protocol/unit"
)

// series maps a metric and its labels to promtool's notation for its samples,
// one each 15 s. A lone number holds for the whole half hour.
type series map[string]string

var healthy = series{
	`up{job="prearm"}`:                                 "1",
	`prearm_region_share_watts{region="north"}`:        "99e6",
	`prearm_region_floor_watts{region="north"}`:        "100e6",
	`prearm_region_share_watts{region="coast"}`:        "1e6",
	`prearm_region_floor_watts{region="coast"}`:        "1e6",
	`prearm_region_ceiling_watts{region="coast"}`:      "1e6",
	`prearm_region_overdue_watts{region="coast"}`:      "0.1e6",
	`prearm_region_enrolled_devices{region="coast"}`:   "1000",
	`prearm_region_leased_devices{region="coast"}`:     "960",
	`prearm_region_suspect_devices{region="coast"}`:    "0",
	`prearm_region_silent_shards{region="coast"}`:      "0",
	`prearm_contract_changing{}`:                       "0",
	`prearm_meter_holds_refused{}`:                     "0",
	`prearm_meter_age_seconds{}`:                       "1",
	`prearm_group_has_leader{group="fleet"}`:           "1",
	`prearm_cluster_spare_nodes{}`:                     "1",
	`prearm_peer_reachable{peer="e"}`:                  "1",
	`prearm_restart_would_wait{}`:                      "0",
	`prearm_zone_loss_stops_groups{zone="east"}`:       "0",
	`prearm_seat_caught_up{group="fleet"}`:             "1",
	`prearm_gateway_packets_total{outcome="answered"}`: "0+36000x120",
	`prearm_gateway_packets_total{outcome="overflow"}`: "0+15x120",
	`prearm_gateway_packets_total{outcome="forged"}`:   "0+15x120",
	`prearm_token_ends_soon{token="meter"}`:            "0",
	`prearm_barred_devices`:                            "0",
	`prearm_api_unauthorized_total{}`:                  "3",
	`prearm_seat_halted_index{group="fleet"}`:          "0",
	`prearm_seat_disputed{group="fleet"}`:              "0",
	`prearm_seat_divergences_total{group="fleet"}`:     "0",
	`prearm_disk_free_bytes{}`:                         "50e9",
	`prearm_time_stepped_seconds{}`:                    "0",
	`prearm_meter_clock_offset_seconds{}`:              "-0.05",
	`prearm_clock_offset_seconds{}`:                    "0.01",
}

var cutOff = series{
	`prearm_region_floor_watts{region="north"}`: "0",
	`prearm_region_floor_watts{region="coast"}`: "0",
	`prearm_group_has_leader{group="fleet"}`:    "0",
	`prearm_cluster_spare_nodes{}`:              "-2",
	`prearm_peer_reachable{peer="e"}`:           "0",
	`prearm_meter_age_seconds{}`:                "_",
}

// Three nodes are scraped. All of them show a trouble's all, and the first its one.
var troubles = []struct {
	name     string
	all, one series
	firing   string
}{
	{name: "calm"},
	{name: "one node's view is not the truth", one: cutOff},
	{name: "an election", all: series{`prearm_group_has_leader{group="fleet"}`: "1x119 0"}},
	{"the fleet is short", series{`prearm_region_floor_watts{region="north"}`: "95e6"}, nil, "ContractShort RegionShort"},
	{"a small region is short", series{`prearm_region_floor_watts{region="coast"}`: "0.96e6"}, nil, "RegionShort"},
	{"a region is cut off", series{`prearm_region_silent_shards{region="coast"}`: "1"}, nil, "RegionSilent"},
	{"most homes go dark", series{`prearm_region_overdue_watts{region="coast"}`: "0.7e6"}, nil, "DevicesOverdue"},
	{"leases lapse", series{`prearm_region_leased_devices{region="coast"}`: "940"}, nil, "DevicesOnFallback"},
	{"a sensor sticks", series{`prearm_region_suspect_devices{region="coast"}`: "1"}, nil, "SuspectDevices"},
	{"a change waits", series{`prearm_contract_changing{}`: "1"}, nil, "ContractStuck"},
	{"the meter stops", series{`prearm_meter_age_seconds{}`: "0+15x120"}, nil, "MeterSilent"},
	{"a dip is refused", series{`prearm_meter_holds_refused{}`: "1"}, nil, "DipRefused"},
	{"the meter never began", series{`prearm_meter_age_seconds{}`: "_"}, nil, "MeterSilent"},
	{"the token is revoked", series{`up{job="prearm"}`: "0"}, nil, "NotScraped"},
	{"no leader", series{`prearm_group_has_leader{group="fleet"}`: "0"}, nil, "NoLeader"},
	{"two nodes are down", series{`prearm_cluster_spare_nodes{}`: "0", `prearm_peer_reachable{peer="e"}`: "0"}, nil, "NoSpareNode NodeUnreachable"},
	{"a restart would wait", nil, series{`prearm_restart_would_wait{}`: "1"}, "RestartWouldWait"},
	{"a zone cannot be lost", series{`prearm_zone_loss_stops_groups{zone="east"}`: "3"}, nil, "ZoneNeeded"},
	{name: "one node misses a peer", one: series{`prearm_zone_loss_stops_groups{zone="east"}`: "3", `prearm_cluster_spare_nodes{}`: "0"}},
	{"a census waits", nil, series{`prearm_seat_caught_up{group="fleet"}`: "0"}, "SeatBehind"},
	{"an entry cannot be applied", nil, series{`prearm_seat_halted_index{group="fleet"}`: "4711"}, "SeatHalted"},
	{"a seat is outvoted", nil, series{`prearm_seat_divergences_total{group="fleet"}`: "0x60 1x59"}, "SeatDiverged"},
	{"no state has a majority", nil, series{`prearm_seat_disputed{group="fleet"}`: "1"}, "StatesDisputed"},
	{"a gateway overflows", nil, series{`prearm_gateway_packets_total{outcome="overflow"}`: "0+1000x120"}, "GatewayDropping"},
	{"a flood", nil, series{`prearm_gateway_packets_total{outcome="forged"}`: "0+3000x120"}, "BadPackets"},
	{"a device is barred", series{`prearm_barred_devices`: "1"}, nil, "DevicesBarred"},
	{"a token is near its end", series{`prearm_token_ends_soon{token="meter"}`: "1"}, nil, "TokenExpiring"},
	{"a revoked token is tried", nil, series{`prearm_api_unauthorized_total{}`: "0+15x120"}, "Unauthorized"},
	{"requests are forged", series{`prearm_homes_impersonated{}`: "1"}, nil, "HomesImpersonated"},
	{"hellos are lost", series{`prearm_keys_not_renewed{}`: "1"}, nil, "KeysNotRenewed"},
	{"a disk fills", nil, series{`prearm_disk_free_bytes{}`: "4e9"}, "DiskLow"},
	{"all clocks jumped with no meter", nil, series{`prearm_time_stepped_seconds{}`: "-86400"}, "TimeInDoubt"},
	{"the meter's clock differs", nil, series{`prearm_meter_clock_offset_seconds{}`: "30"}, "TimeInDoubt"},
	{"an alarm has no rule of its own", series{`prearm_alarm{alert="PrearmAlarm",code="directory_stale",severity="warning"}`: "1"}, nil, "Alarm"},
	{name: "a notice", all: series{`prearm_alarm{alert="PrearmAlarm",code="mixed_versions",severity="notice"}`: "1"}},
	{"a clock is slow", nil, series{`prearm_clock_offset_seconds{}`: "-2"}, "ClockOff"},
}

func TestEachTroubleFiresItsAlertsAndNoOthers(t *testing.T) {
	t.Parallel()
	need(t, "promtool", "apt-get install prometheus")
	rules, err := filepath.Abs("prometheus/alerts.yml")
	check(t, err)

	var file strings.Builder
	fmt.Fprintf(&file, "rule_files: [%q]\nevaluation_interval: 15s\ntests:\n", rules)
	for _, trouble := range troubles {
		fmt.Fprintf(&file, "- name: %q\n  interval: 15s\n  input_series:\n", trouble.name)
		for node, own := range []series{trouble.one, nil, nil} {
			shown := maps.Clone(healthy)
			maps.Copy(shown, trouble.all)
			maps.Copy(shown, own)
			for name, values := range shown {
				if !strings.Contains(values, "x") {
					values = strings.Repeat(values+" ", 121)
				}
				name = strings.Replace(name, "{", fmt.Sprintf(`{instance="%d",`, node), 1)
				fmt.Fprintf(&file, "  - {series: %q, values: %q}\n", name, strings.TrimSpace(values))
			}
		}
		file.WriteString("  promql_expr_test:\n  - expr: group by (alertname) (ALERTS{alertstate=\"firing\"})\n    eval_time: 30m\n    exp_samples:\n")
		for name := range strings.FieldsSeq(trouble.firing) {
			fmt.Fprintf(&file, "    - {labels: '{alertname=\"Prearm%s\"}', value: 1}\n", name)
		}
	}
	run(t, "env", "GOGC=800", "promtool", "test", "rules", write(t, t.TempDir(), "tests.yml", file.String()))
}

func TestEveryAlertIsTriedAndHasARemedy(t *testing.T) {
	var tried []string
	for _, trouble := range troubles {
		tried = append(tried, strings.Fields(trouble.firing)...)
	}
	alerts := names(`alert: Prearm(\w+)`, read(t, "prometheus/alerts.yml"))
	tried = slices.Compact(slices.Sorted(slices.Values(tried)))
	if !slices.Equal(alerts, tried) {
		t.Errorf("the alerts are %v, and those tried are %v", alerts, tried)
	}
	if explained := names(`(?m)^## Prearm(\w+)`, read(t, "../docs/alerts.md")); !slices.Equal(alerts, explained) {
		t.Errorf("the alerts are %v, and docs/alerts.md explains %v", alerts, explained)
	}
}

// names returns what the pattern's group matches, sorted and once each.
func names(pattern, text string) []string {
	var found []string
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	slices.Sort(found)
	return slices.Compact(found)
}

func TestAlarmsAndAlertsHaveTheSameThresholds(t *testing.T) {
	file := read(t, "prometheus/alerts.yml")
	for pattern, want := range map[string]float64{
		`prearm_disk_free_bytes < (\S+)`:             health.SpareDisk,
		`abs\(prearm_clock_offset_seconds\) > (\S+)`: unit.StepTolerance.Seconds(),
	} {
		if got, err := strconv.ParseFloat(strings.Join(names(pattern, file), " "), 64); err != nil || got != want {
			t.Errorf("%s is %v in the rule, and %v in the alarm: %v", pattern, got, want, err)
		}
	}
}

func TestAlarmsAndAlertsAgree(t *testing.T) {
	file := read(t, "prometheus/alerts.yml")
	// Only Prometheus can tell that no node answers, or a rate over minutes.
	tied := []string{alarm.OtherAlert, "PrearmNotScraped", "PrearmGatewayDropping", "PrearmBadPackets", "PrearmUnauthorized"}
	for code, rule := range alarm.Rules {
		tied = append(tied, rule.Alert)
		_, text, _ := strings.Cut(file, "alert: "+rule.Alert+"\n")
		text, _, _ = strings.Cut(text, "alert:")
		if rule.Patience != 0 && !strings.Contains(text, fmt.Sprintf("for: %vm\n", rule.Patience.Minutes())) {
			t.Errorf("%s becomes a warning after %v, and %s does not fire then", code, rule.Patience, rule.Alert)
		}
	}
	if alerts, tied := names(`alert: (\w+)`, file), slices.Compact(slices.Sorted(slices.Values(tied))); !slices.Equal(alerts, tied) {
		t.Errorf("the alerts are %v, and alarm.Rules has %v", alerts, tied)
	}
}
