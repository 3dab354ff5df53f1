package virtual

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"prearm/api/client"
	"prearm/internal/cli/prequalify"
	"prearm/internal/core/nordic"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

// player leaves a run with the promises that do not depend on what homes read.
func (o *operator) player(region string) *prequalify.Player {
	o.excuse("the checker knows nothing of a test's signal", "act", "lease", "settlement", "owner", "contained", "envelope", "energy")
	return &prequalify.Player{Client: o.client, Region: region, MostWatts: 11_000, Progress: io.Discard}
}

// One test is played through the loss of its shard's leader. A real dip then cuts a second one short.
func TestATestStaysOutOfSettlementAndYieldsToARealDip(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	dir := t.TempDir()
	s := parsed(t, `
name: test-and-dip
duration: 135s
contract: {product: nordic-fcr-d-up-static, lease: 24s}
regions: [{name: tested, devices: 200, mw: 0.08}, {name: other, devices: 200, mw: 0.08}]
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01}
frequency: {points: [[0s, 50], [98s, 50], [98.5s, 49.4], [104s, 49.4], [105s, 50]]}
faults: [{at: 18s, do: kill, node: "leader:tested", for: 5s}]
`)
	test := nordic.Test{Name: "brief", Signal: warrant.Signal{Points: []warrant.Point{
		{Frequency: 49_900}, {At: time.Second, Frequency: 49_500}, {At: 25 * time.Second, Frequency: 49_500},
	}}}
	near := func(what string, got unit.Watts, want float64) error {
		if got < unit.Watts(0.9*want) || got > unit.Watts(1.1*want) {
			return fmt.Errorf("%s is %d W, want %g", what, got, want)
		}
		return nil
	}
	o := play(t, s, powerLoss,
		func(o *operator) error {
			played, err := o.player("tested").Programme(o.ctx, []nordic.Test{test}, dir, "FI")
			if err != nil {
				return err
			}
			result := played[0]
			if resumed, err := o.player("tested").Programme(o.ctx, []nordic.Test{test}, dir, "FI"); err != nil || !resumed[0].Start.Equal(result.Start) {
				return errors.Join(err, errors.New("a finished test was played again"))
			}
			strays, err := o.client.Strays(o.ctx, o.zero, time.Now())
			if strays.Total > 0 || result.Homes != 200 || result.Response[0] != 0 {
				return fmt.Errorf("%d homes reported the test, and %d are strays", result.Homes, strays.Total)
			}
			return errors.Join(err, near("the response to the test", result.Response[200], 80_000))
		},
		at(72*time.Second),
		func(o *operator) error {
			var delivered unit.Watts
			time.AfterFunc(time.Until(o.zero.Add(99400*time.Millisecond)), func() { delivered = o.devices.Stats().Delivered })
			_, err := o.player("tested").Play(o.ctx, test)
			if err == nil || !strings.Contains(err.Error(), "a real dip") {
				return fmt.Errorf("the second test gave %w", err)
			}
			return near("the response to the real dip", delivered, 160_000)
		})
	o.demand(t, o.Events == 1 && o.MissingRecords+o.UnplacedRecords == 0, "the real dip is not settled whole")
	settled := o.Statements[0]
	o.demand(t, settled.SettledJ < 1.1*160_000*8, "the statement pays for %v J, which is more than the real dip's", settled.SettledJ)
}

func TestTheNordicPresetsPassTheirProgrammes(t *testing.T) {
	depth.SkipUnlessAudit(t)
	for product, c := range map[string]struct {
		region string
		tests  []nordic.Test
	}{
		"nordic-fcr-d-up":        {"devices: 1000, mw: 0.1", nordic.DynamicProgramme()},
		"nordic-fcr-d-up-static": {"devices: 1000, mw: 0.4", nordic.StaticProgramme(15 * time.Minute)},
	} {
		t.Run(product, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			s := parsed(t, fmt.Sprintf(`
name: prequalify-%s
duration: 62m
contract: {product: %[1]s}
regions: [{name: tested, %s}]
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01}`, product, c.region))
			play(t, s, crash, func(o *operator) error {
				results, err := o.player("tested").Programme(o.ctx, c.tests, dir, "FI")
				if err != nil {
					return err
				}
				verdicts, err := prequalify.Score(results)
				for _, v := range verdicts {
					if t.Logf("%+v", v); !v.Passed {
						t.Fail()
					}
				}
				return err
			})
		})
	}
}

// Homes hear of a stop at their next check-in, and then restore their load, while the other region is calm throughout.
func TestStoppingATestMakesNoSuspects(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	for _, product := range []string{"static", "nordic-fcr-d-up", "nordic-fcr-d-up-static"} {
		t.Run(product, func(t *testing.T) {
			t.Parallel()
			s := parsed(t, fmt.Sprintf(`
name: stopped-test
duration: 270s
contract: {product: %s}
regions: [{name: tested, devices: 200, mw: 0.08}, {name: other, devices: 200, mw: 0.08}]
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01}`, product))
			test := nordic.Test{Name: "held", Signal: warrant.Signal{Points: []warrant.Point{
				{Frequency: 49_900}, {At: time.Second, Frequency: 49_500}, {At: 10 * time.Minute, Frequency: 49_500},
			}}}
			play(t, s, crash, func(o *operator) error {
				ctx, cancel := context.WithDeadline(o.ctx, o.zero.Add(100*time.Second))
				defer cancel()
				if _, err := o.player("tested").Play(ctx, test); err == nil || o.devices.Stats().Delivered < 70_000 {
					return fmt.Errorf("the test was not stopped in mid-response: %w", err)
				}
				time.Sleep(160 * time.Second)
				capacity, err := o.client.Capacity(o.ctx)
				if err != nil {
					return err
				}
				for _, w := range capacity.Warnings {
					if w.Code == "suspect_devices" || w.Code == "under_test" {
						return fmt.Errorf("%+v", w)
					}
				}
				if delivered, armed := o.devices.Stats().Delivered, capacity.Regions[0].Armed+capacity.Regions[1].Armed; delivered != 0 || armed < 160_000*99/100 {
					return fmt.Errorf("%d W is still delivered, and %d W is armed", delivered, armed)
				}
				return nil
			})
		})
	}
}

// briefTest holds 49.5 Hz until 40 s, and then rests until 70 s.
var briefTest = nordic.Test{Name: "brief", Signal: warrant.Signal{Points: []warrant.Point{
	{Frequency: 49_900},
	{At: time.Second, Frequency: 49_500},
	{At: 40 * time.Second, Frequency: 49_500},
	{At: 41 * time.Second, Frequency: 50_000},
	{At: 70 * time.Second, Frequency: 50_000},
}}}

// smallTestedFleet is armed by 40 s. A test that is ordered then starts at about 50 s.
const smallTestedFleet = `
name: brief-test
duration: 170s
contract: {product: nordic-fcr-d-up, lease: 24s}
fleet: {mix: {battery: 1}}
regions: [{name: tested, devices: 30, mw: 0.04}, {name: other, devices: 30, mw: 0}]
`

// O1152.
func TestATestDoesNotCountIfItsRegionCoversForAnother(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	scenario := strings.Replace(smallTestedFleet, "mw: 0}", "mw: 0.04}", 1) + "faults: [{at: 41s, do: cut_region, region: other, for: 90s}]"
	play(t, parsed(t, scenario), crash, at(40*time.Second), func(o *operator) error {
		if _, err := o.player("tested").Play(o.ctx, briefTest); err == nil {
			return errors.New("the test counts as played")
		} else if !strings.Contains(err.Error(), "for others") {
			return err
		}
		return nil
	})
}

func TestATestThatWasNotPlayedThroughDoesNotCount(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	const unseenDip = `
faults: [{at: 45s, for: 120s, do: reboot_meter}]
frequency: {points: [[0s, 50], [%[1]ds, 50], [%[1]d.5s, 49.85], [%[2]ds, 49.85], [%[2]d.5s, 50]]}`
	for name, c := range map[string]struct {
		more, want string
		stopAfter  time.Duration
		mostWatts  unit.Watts
	}{
		"stopped":                       {stopAfter: 25 * time.Second, want: "was stopped"},
		"stopped in its last rest":      {stopAfter: 65 * time.Second, want: "was stopped"},
		"no share fits":                 {mostWatts: 1, want: "--most-kw"},
		"a dip that no meter saw":       {more: fmt.Sprintf(unseenDip, 70, 74), want: "gave way"},
		"such a dip in its last rest":   {more: fmt.Sprintf(unseenDip, 105, 109), want: "gave way"},
		"such a dip, which outlasts it": {more: fmt.Sprintf(unseenDip, 70, 160), want: "a real dip"},
		"its share is cut":              {more: "amendments: [{at: 42s, mw: {tested: 0.004}}]", want: "now has 0.004 MW"},
		"it is stood down":              {more: "amendments: [{at: 60s, mw: {tested: 0}}]", want: "now has 0 MW"},
		"cut off before reporting":      {more: "faults: [{at: 85s, do: cut_region, region: tested, for: 75s}]", want: "have not reported"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, parsed(t, smallTestedFleet+c.more), crash, at(40*time.Second), func(o *operator) error {
				player := o.player("tested")
				player.MostWatts = cmp.Or(c.mostWatts, player.MostWatts)
				if c.stopAfter > 0 {
					time.AfterFunc(c.stopAfter, func() { _ = o.client.StopTest(o.ctx) })
				}
				began := time.Now()
				switch _, err := player.Play(o.ctx, briefTest); {
				case err == nil:
					return errors.New("the test counts as played")
				case !strings.Contains(err.Error(), c.want):
					return err
				case c.stopAfter > 0 && time.Since(began) > c.stopAfter+15*time.Second:
					return errors.New("the player slept on after the stop")
				}
				return nil
			})
		})
	}
}

func TestATestThatWasPlayedThroughHasWhatItsHomesGave(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	for name, c := range map[string]struct {
		more  string
		homes int
		badly bool
	}{
		"homes have moved in":  {more: "growth: [{at: 5s, move: {from: other, to: tested, devices: 20}}]", homes: 50},
		"a few have moved in":  {more: "growth: [{at: 5s, move: {from: other, to: tested, devices: 2}}]", homes: 32},
		"homes have moved out": {more: "growth: [{at: 5s, move: {from: tested, to: other, devices: 5}}]", homes: 25},
		"played badly":         {homes: 30, badly: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, parsed(t, smallTestedFleet+c.more), crash, at(40*time.Second), func(o *operator) error {
				if c.badly { // the region keeps its share, and its homes can hold only a tenth of that
					time.AfterFunc(2*time.Second, func() { _ = o.rerateAll("tested", 140) }) // if that fails, they give too much
				}
				given := make(chan unit.Watts, 1)
				when := time.Now().Add(40 * time.Second)
				time.AfterFunc(time.Until(when), func() { given <- o.devices.Stats().Delivered })
				result, err := o.player("tested").Play(o.ctx, briefTest)
				if err != nil {
					return err
				}
				logged, gave := result.Response[when.Sub(result.Start)/nordic.Step], <-given
				if result.Homes != c.homes || result.Absent != 0 || logged < gave-gave/200 || logged > gave+gave/200 || c.badly != (gave < result.Capacity.Percent(90)) {
					return fmt.Errorf("the log has %d homes and %d W, and lacks %d W, but %d homes gave %d W", result.Homes, logged, result.Absent, c.homes, gave)
				}
				return nil
			})
		})
	}
}

func (o *operator) rerateAll(region string, rating unit.Watts) error {
	page, err := o.client.Devices(o.ctx, client.DeviceFilter{Region: region, Limit: 100})
	for _, d := range page.Devices {
		err = errors.Join(err, o.client.Rerate(o.ctx, d.ID, rating))
	}
	return err
}

// Such homes are leased and report nothing, as basic devices are and do.
func TestATestCountsThoughHomesWithNoShareDoNotPlayIt(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := parsed(t, `
name: idle-homes
duration: 170s
contract: {product: nordic-fcr-d-up, lease: 24s}
regions: [{name: tested, devices: 60, mw: 0.006}, {name: other, devices: 1, mw: 0}]`)
	play(t, s, crash, at(40*time.Second), func(o *operator) error {
		page, err := o.client.Devices(o.ctx, client.DeviceFilter{Region: "tested", Limit: 100})
		var idle []checkin.DeviceID
		for _, d := range page.Devices {
			if d.Armed == 0 {
				idle = append(idle, d.ID)
			}
		}
		if len(idle) < 20 {
			return errors.Join(err, fmt.Errorf("only %d homes have no share", len(idle)))
		}
		moved := make(chan error, 1)
		time.AfterFunc(time.Second, func() { moved <- o.client.Move(o.ctx, idle, "other") })
		result, err := o.player("tested").Play(o.ctx, briefTest)
		if result.Homes > 45 {
			return fmt.Errorf("%d homes played", result.Homes)
		}
		return errors.Join(err, <-moved)
	})
}
