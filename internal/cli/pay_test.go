package cli

import (
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/sys/command"
)

// operatorOfAStandIn has a server that gives one answer to each path.
func operatorOfAStandIn(t *testing.T, answers map[string]string) operator {
	return operatorOf(t, func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, answers[r.URL.Path]) })
}

func operatorOf(t *testing.T, answer http.HandlerFunc) operator {
	t.Chdir(t.TempDir())
	node := httptest.NewTLSServer(answer)
	t.Cleanup(node.Close)
	o, ca := operator{T: t}, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: node.Certificate().Raw})
	o.ok(client.Profile{Nodes: []string{node.Listener.Addr().String()}, CA: string(ca)}.Save("profile.json"))
	t.Setenv("PREARM_PROFILE", "profile.json")
	return o
}

func TestPayAndAvailabilitySayWhatIsEstimatedOrUnknown(t *testing.T) {
	o := operatorOfAStandIn(t, map[string]string{
		"/v1/months/2030-01": `{"time_zone": "UTC", "regions": [{"region": "north"}], "hours": [
			{"from": "2030-01-01T00:00:00Z", "region": "north", "sold_wh": 2, "held_wh": 2, "payable_wh": 2, "estimated": true},
			{"from": "2030-01-01T01:00:00Z", "region": "north", "held_wh": 0}]}`,
		"/v1/months/2030-01/homes": `{"homes": [
			{"id": "0001000000000001", "name": "old", "held_ws": 3600, "payable_ws": 3600, "estimated": true},
			{"id": "0001000000000002", "name": "new", "held_ws": 3600, "payable_ws": 3600}]}`,
		"/v1/months/2030-01/energy.csv": "device,name,region,energy_j\n",
		"/v1/availability":              `[{"from": "2030-01-01T00:00:00Z", "disowned_mean_w": 1000, "disowned_estimated": true}]`,
	})
	o.types("pay 2030-01 --out .", command.ExitOK, "pay is estimated for 1 of the homes", "what was held is estimated", "do not say what each region sold", "contract declare --region")
	for file, want := range map[string]string{"2030-01-homes.csv": "old,north,1,1,,0,estimated\n", "2030-01-hours.csv": "north,,2,2,,2,,estimated\n"} {
		if got := o.reads(file); !strings.Contains(got, want) || strings.Count(got, "estimated") != 1 {
			t.Errorf("%s has\n%s", file, got)
		}
	}
	o.types("availability", command.ExitOK, "That is estimated")
}

// B1700.
func TestPaySaysThatEnergyMayBeUnderTheWrongRegion(t *testing.T) {
	o := operatorOfAStandIn(t, map[string]string{
		"/v1/months/2030-01": `{"time_zone": "UTC", "regions": [{"region": "north"}],
			"hours": [{"from": "2030-01-01T00:00:00Z", "region": "north", "delivered_mj": 0, "region_unknown_mj": 5000}]}`,
		"/v1/months/2030-01/homes":      `{"homes": []}`,
		"/v1/months/2030-01/energy.csv": "device,name,region,energy_j\n",
	})
	o.types("pay 2030-01 --out .", command.ExitOK, "some energy may be under the wrong region")
	if got := o.reads("2030-01-hours.csv"); !strings.HasSuffix(got, ",0.000,region_unknown\n") {
		t.Errorf("the hours are\n%s", got)
	}
}

// B755.
func TestPaySaysThatACoverIsAssumed(t *testing.T) {
	o := operatorOfAStandIn(t, map[string]string{
		"/v1/months/2030-01": `{"time_zone": "UTC", "regions": [{"region": "north"}],
			"hours": [{"from": "2030-01-01T00:00:00Z", "region": "north", "sold_wh": 2, "held_wh": 3, "payable_wh": 3, "cover_assumed": true}]}`,
		"/v1/months/2030-01/homes":      `{"homes": []}`,
		"/v1/months/2030-01/energy.csv": "device,name,region,energy_j\n",
	})
	o.types("pay 2030-01 --out .", command.ExitOK, "pay is estimated in some hours", "contract declare --region --cover")
	if got := o.reads("2030-01-hours.csv"); !strings.HasSuffix(got, ",3,,estimated\n") {
		t.Errorf("the hours are\n%s", got)
	}
}

// B1493.
func TestAStatementSaysThatItMayBeLate(t *testing.T) {
	o := operatorOfAStandIn(t, map[string]string{
		"/v1/events/1/statements": `[{"event": 1, "revision": 1, "clock": "measured", "maybe_late_s": 20}]`,
		"/v1/events":              `[{"id": 2, "state": "closed", "nadir_hz": 49.6, "maybe_late_s": 20}]`,
	})
	o.types("events", command.ExitOK, "event 2 MAY BE 20.0 s LATE")
	o.types("settle 1 --revision 1", command.ExitOK, "MAY BE 20.0 s LATE", "meter import --replace")
}

// S10. A thief of the meter's token has posted calm, and three homes have reported the dip.
func TestPaySaysThatHomesReportedADipWhichIsNoEvent(t *testing.T) {
	answers := map[string]string{
		"/v1/months/2030-01": `{"from": "2030-01-01T00:00:00Z", "to": "2030-02-01T00:00:00Z", "time_zone": "UTC"}`,
		"/v1/strays": `{"activations": [
			{"stray": "no_event", "crossing": "2030-01-09T08:00:01Z"}, {"stray": "no_event", "crossing": "2030-01-02T00:00:00Z"},
			{"stray": "no_event", "crossing": "2030-01-09T07:59:59Z"}, {"stray": "late", "crossing": "2030-01-09T08:00:00Z"},
			{"stray": "no_event", "crossing": "2030-01-09T08:00:00Z"}, {"stray": "no_event"}]}`,
	}
	o := operatorOfAStandIn(t, answers)
	o.types("pay 2030-01", command.ExitOK, "5 of the homes' reports fit no event", "3 are of the minute from 2030-01-09", "07:59:59", "prearm strays --from 2030-01-01T00:00:00Z --to 2030-02-01T00:00:00Z")
	for _, partly := range []string{`{"lacking_shards": [2]}`, "no answer"} {
		answers["/v1/strays"] = partly
		o.types("pay 2030-01 --json", command.ExitOK, "it is not known whether homes reported a dip that is no event")
	}
	if words := caveatsOf(api.RegionHour{MissedDip: true}); words != "missed_dip" {
		t.Errorf("the hours' file says %q", words)
	}
	if said := missedDips(api.Strays{Activations: []api.Activation{{Stray: "late"}}}, nil); said != "" {
		t.Errorf("with no such report, it says %q", said)
	}
}

// O402.
func TestPayGivesTheDeclarationThatItsUnknownHoursNeed(t *testing.T) {
	o := operatorOfAStandIn(t, map[string]string{
		"/v1/months/2030-01": `{"to": "2030-01-01T03:30:00Z", "time_zone": "UTC", "regions": [{"region": "north"}, {"region": "south"}], "hours": [
			{"from": "2030-01-01T00:00:00Z", "region": "north"}, {"from": "2030-01-01T00:00:00Z", "region": "south"},
			{"from": "2030-01-01T01:00:00Z", "region": "north"}, {"from": "2030-01-01T01:00:00Z", "region": "south"},
			{"from": "2030-01-01T02:00:00Z", "region": "north", "sold_wh": 2}, {"from": "2030-01-01T02:00:00Z", "region": "south", "sold_wh": 2},
			{"from": "2030-01-01T03:00:00Z", "region": "north"}, {"from": "2030-01-01T03:00:00Z", "region": "south"}]}`,
	})
	const rest = " --product NAME --sustain TIME --region north=MW --region south=MW --reason TEXT"
	o.types("pay 2030-01", command.ExitOK,
		"prearm contract declare --from 2030-01-01T00:00:00Z --to 2030-01-01T02:00:00Z"+rest, "prearm contract declare --from 2030-01-01T03:00:00Z --to 2030-01-01T03:30:00Z"+rest)
}

// O2102.
func TestPayAfterARestoreAsksForTheContractAndSaysWhatEarnsNothing(t *testing.T) {
	o := operatorOfAStandIn(t, map[string]string{
		"/v1/months/2030-01": `{"time_zone": "UTC", "contract_unset": true, "regions": [{"region": "north"}], "events": [{"event": 7, "revision": 1, "unscored": true}],
			"hours": [{"from": "2030-01-01T00:00:00Z", "region": "north", "forgotten": true}]}`,
		"/v1/months/2030-01/homes":      `{"homes": []}`,
		"/v1/months/2030-01/energy.csv": "device,name,region,energy_j\n",
	})
	o.types("pay 2030-01 --out .", command.ExitOK, "first give prearm contract set", "that time earns nothing", "events [7] have no pay factor")
	if got := o.reads("2030-01-hours.csv"); !strings.HasSuffix(got, ",forgotten\n") {
		t.Errorf("the hours are\n%s", got)
	}
}
