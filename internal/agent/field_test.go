//go:build field

// These tests run real processes in real time for most of a minute, and judge
// a deadline, so .ci/run gives them a quiet machine:
//
//	go test -tags field -v -run Field ./internal/agent

package agent_test

import (
	"bytes"
	"encoding/csv"
	"os"
	"strconv"
	"sync"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/agent"
	"prearm/internal/agent/agentcli"
	"prearm/internal/cli"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// TestMain lets this binary stand in for prearm, and after the word "agent" for prearm-agent.
func TestMain(m *testing.M) {
	const asPrearm = "PREARM_TEST_CHILD"
	if os.Getenv(asPrearm) != "" {
		if os.Args[1] == "agent" {
			os.Exit(agentcli.Main(os.Args[2:], os.Stdout, os.Stderr))
		}
		os.Exit(cli.Main(os.Args[1:], os.Stdout, os.Stderr))
	}
	os.Setenv(asPrearm, "1")
	os.Exit(m.Run())
}

// A fate is what befalls one home.
type fate string

const (
	untroubled fate = "untroubled"
	cutOff     fate = "cut-off"  // from just before the dip until after it
	killed     fate = "killed"   // in mid-response, and restarted later
	noUDP      fate = "no-udp"   // ever
	isolated   fate = "isolated" // from its boot until after the dip
	javaScript fate = "js"       // the example, and no agent
)

const (
	dipLasts  = 8 * time.Second
	killAfter = 5 * time.Second
)

func TestFieldOneDipInTwelveHomes(t *testing.T) {
	var homes []*home
	for _, kind := range []checkin.Kind{checkin.Battery, checkin.WaterHeater, checkin.EVCharger} {
		for _, fate := range []fate{untroubled, cutOff, killed} {
			homes = append(homes, &home{kind: kind, fate: fate})
		}
	}
	for _, fate := range []fate{noUDP, isolated, javaScript} {
		homes = append(homes, &home{kind: checkin.Battery, fate: fate})
	}
	f := newField(t, homes)
	each := func(do func(*home), fates ...fate) { f.each(homes, do, fates...) }

	each((*home).probe)
	each((*home).start)
	each((*home).awaitArmed)
	each(func(h *home) { h.cut.Store(true) }, cutOff)

	crossed := f.setFrequency(49.4)
	each(func(h *home) {
		took := h.awaitResponse().Sub(crossed)
		t.Logf("%s: %d W after %v", h.name(), h.owed, took.Round(time.Millisecond))
		if took > time.Second {
			t.Errorf("%s is late", h.name())
		}
	})
	time.Sleep(time.Until(crossed.Add(killAfter)))
	each(func(h *home) { h.process.Kill() }, killed)
	died := time.Now()
	time.Sleep(time.Until(crossed.Add(dipLasts)))
	each(func(h *home) { h.load.Await(h.baseline-h.owed-slack, h.baseline-h.owed+slack, 0) }, untroubled, cutOff, noUDP)
	f.setFrequency(50)

	each(func(h *home) {
		back := h.load.Await(h.baseline, h.baseline, time.Until(died.Add(11*time.Second)))
		t.Logf("%s: handed back %v after the kill", h.name(), back.Sub(died).Round(time.Millisecond))
		h.start()
	}, killed)
	each(func(h *home) { h.cut.Store(false) }, cutOff, isolated)

	records := f.settle(len(homes))
	for _, h := range homes {
		outcome, column, held := "delivered", "energy_j", dipLasts
		switch h.fate {
		case isolated:
			outcome, column = "fallback", "fallback_energy_j"
		case killed:
			held = killAfter - 2*time.Second // as of its last checkpoint
		default:
		}
		record := records[h.name()]
		joules, _ := strconv.ParseFloat(record[column], 64)
		if seconds := joules / float64(h.owed); record["status"] != outcome || seconds < held.Seconds()-0.5 || seconds > dipLasts.Seconds()+1.5 {
			t.Errorf("%s: want %s, with %d W for %v; settled as %v", h.name(), outcome, h.owed, held, record)
		}
	}
	each(func(h *home) {
		if s := h.status(); s.HTTPS != (h.fate == noUDP) || s.Unsaved > 0 || s.Mode == agent.Fallback {
			t.Errorf("%s ends as %+v", h.name(), s)
		}
		if err := h.process.Stop(5 * time.Second); err != nil {
			t.Error(h.process.Epitaph())
		}
		h.load.Await(h.baseline, h.baseline, time.Second)
	}, untroubled, cutOff, killed, noUDP)
}

// slack allows for an inverter whose setpoint is in tens of watts.
const slack unit.Watts = 10

// each does something in all the homes at once, or in those with the given fates.
func (f *field) each(homes []*home, do func(*home), fates ...fate) {
	var all sync.WaitGroup
	for _, h := range homes {
		if len(fates) == 0 || h.is(fates...) {
			all.Go(func() { do(h) })
		}
	}
	all.Wait()
	if f.t.Failed() {
		f.t.FailNow()
	}
}

// settle waits for the one event's statement to lack nothing, and returns its records by name.
func (f *field) settle(devices int) map[string]map[string]string {
	ctx := f.t.Context()
	var statement api.Statement
	f.eventually("a whole statement", func() (any, bool) {
		events, err := f.client.Events(ctx)
		if err != nil || len(events) != 1 || events[0].State == "running" {
			return []any{events, err}, false
		}
		statement, err = f.client.Settle(ctx, events[0].ID)
		return []any{statement, err}, err == nil && statement.Clock == "measured" && statement.Missing+statement.Unplaced == 0 && len(statement.Lacking) == 0
	})
	var file bytes.Buffer
	f.must(f.client.Export(ctx, statement.Event, statement.Revision, client.RecordsCSV, &file))
	f.t.Logf("settled:\n%s", &file)
	rows, err := csv.NewReader(&file).ReadAll()
	f.must(err)
	if len(rows) != 1+devices {
		f.t.Fatalf("%d records for %d devices", len(rows)-1, devices)
	}
	records := map[string]map[string]string{}
	for _, row := range rows[1:] {
		record := map[string]string{}
		for i, column := range rows[0] {
			record[column] = row[i]
		}
		records[record["name"]] = record
	}
	return records
}
