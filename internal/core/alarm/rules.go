package alarm

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"prearm/api"
	"prearm/protocol/unit"
)

// A Rule ties a warning's code to deploy/prometheus/alerts.yml.
type Rule struct {
	Alert string
	// Patience, unless zero, is how long it may stand as a notice. It then becomes a warning, as its alert begins to fire.
	Patience time.Duration
}

// OtherAlert fires for every code that has no Rule.
const OtherAlert = "PrearmAlarm"

// Rules are by code.
var Rules = map[string]Rule{
	"contract_short":      {Alert: "PrearmContractShort"},
	"region_empty":        {Alert: "PrearmRegionShort"},
	"region_exhausted":    {Alert: "PrearmRegionShort"},
	"stood_down":          {Alert: "PrearmRegionShort"},
	"region_waiting":      {Alert: "PrearmRegionShort"},
	"region_arming":       {"PrearmRegionShort", 5 * time.Minute},
	"region_silent":       {Alert: "PrearmRegionSilent"},
	"devices_overdue":     {Alert: "PrearmDevicesOverdue"},
	"devices_on_fallback": {Alert: "PrearmDevicesOnFallback"},
	"suspect_devices":     {"PrearmSuspectDevices", 5 * time.Minute},
	"barred_devices":      {"PrearmDevicesBarred", 5 * time.Minute},
	"contract_changing":   {"PrearmContractStuck", 20 * time.Minute},
	"meter_silent":        {Alert: "PrearmMeterSilent"},
	"meter_unknown":       {Alert: "PrearmMeterSilent"},
	"meter_dip_refused":   {Alert: "PrearmDipRefused"},
	"no_leader":           {Alert: "PrearmNoLeader"},
	"region_unheard":      {Alert: "PrearmNoLeader"},
	"no_spare_node":       {Alert: "PrearmNoSpareNode"},
	"restart_would_wait":  {Alert: "PrearmRestartWouldWait"},
	"zone_needed":         {"PrearmZoneNeeded", 15 * time.Minute},
	"node_unreachable":    {Alert: "PrearmNodeUnreachable"},
	"homes_impersonated":  {Alert: "PrearmHomesImpersonated"},
	"keys_not_renewed":    {Alert: "PrearmKeysNotRenewed"},
	"catching_up":         {"PrearmSeatBehind", 15 * time.Minute},
	"seat_halted":         {Alert: "PrearmSeatHalted"},
	"seat_diverged":       {Alert: "PrearmSeatDiverged"},
	"states_disputed":     {Alert: "PrearmStatesDisputed"},
	"disk_low":            {"PrearmDiskLow", 5 * time.Minute},
	"clock_wrong":         {Alert: "PrearmClockOff"},
	"time_stepped":        {Alert: "PrearmTimeInDoubt"},
	"meter_clock_differs": {Alert: "PrearmTimeInDoubt"},
	"token_expiring":      {"PrearmTokenExpiring", 10 * time.Minute},
	"token_expired":       {"PrearmTokenExpiring", 10 * time.Minute},
}

// severities are the API's names, by Severity.
var severities = []string{api.Notice, api.Degraded, api.Critical}

func severityOf(w api.Warning) Severity {
	return Severity(max(slices.Index(severities, w.Severity), 0))
}

// Worse compares two severities by the API's names.
func Worse(severity, than string) bool {
	return slices.Index(severities, severity) > slices.Index(severities, than)
}

// Shown returns the alarm as the API gives it.
func (a Alarm) Shown() api.Alarm {
	shown := api.Alarm{
		ID: a.ID, Alert: cmp.Or(Rules[a.Code].Alert, OtherAlert), Began: a.Began.Time(), AcknowledgedBy: a.AcknowledgedBy,
		Warning: api.Warning{Code: a.Code, Region: a.Region, Subject: a.Subject, Severity: severities[min(int(a.Severity), len(severities)-1)], Message: a.Message},
	}
	if a.Ended != 0 {
		shown.Ended = a.Ended.Time()
	}
	if a.Acknowledged != 0 {
		shown.Acknowledged = a.Acknowledged.Time()
	}
	return shown
}

// Standing sees the warnings that stand now. It returns them worst first, each with what a log's open alarms say of it.
func (w *Watcher) Standing(now unit.UTC, warnings []api.Warning, open []Alarm) []api.Alarm {
	w.beginLook(now)
	alarms := make([]api.Alarm, len(warnings))
	for n, warning := range warnings {
		a := Alarm{Key: Key{Code: warning.Code, Region: warning.Region, Subject: warning.Subject}}
		kept := warning.Message
		if warning.Code == "suspect_devices" { // a home's name in the log could not be forgotten
			kept, _, _ = strings.Cut(kept, ":")
		}
		a.Began = w.See(now, a.Key, severityOf(warning), kept)
		if i := slices.IndexFunc(open, func(o Alarm) bool { return o.Key == a.Key }); i >= 0 {
			a = open[i]
		}
		if patience := Rules[a.Code].Patience; patience != 0 && warning.Severity == api.Notice && now.Sub(a.Began) > patience {
			warning.Severity = api.Degraded
			w.See(now, a.Key, severityOf(warning), kept)
		}
		if severityOf(warning) > a.Severity { // what was acknowledged was a lesser trouble
			a.AcknowledgedBy, a.Acknowledged = "", 0
		}
		alarms[n] = a.Shown()
		alarms[n].Warning = warning
	}
	slices.SortStableFunc(alarms, func(a, b api.Alarm) int { return cmp.Compare(severityOf(b.Warning), severityOf(a.Warning)) })
	return alarms
}
