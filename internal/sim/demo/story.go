package demo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"prearm/api"
	"prearm/internal/sim/grid"
	"prearm/internal/sim/host"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/clock"
	"prearm/protocol/unit"
)

const (
	lostGenerator = 1000 * unit.Megawatt
	// responseDelay is what the grid model assumes of the fleet.
	responseDelay = 300 * time.Millisecond

	watchInterval = 10 * time.Millisecond
	// stepTimeout is the timeout of each step of the story, which a visitor's buttons can hold up.
	stepTimeout = 45 * time.Second
	keptPlays   = 16
)

// A play is a trace, and when it began.
type play struct {
	began time.Time
	trace scenario.Frequency
}

func (d *demo) frequency(t time.Time) float64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, p := range slices.Backward(d.plays) {
		if !t.Before(p.began) {
			return p.trace.At(t.Sub(p.began))
		}
	}
	return scenario.NominalHz
}

func (d *demo) play(trace scenario.Frequency) time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	p := play{time.Now(), trace}
	d.homes.Play(trace)
	d.plays = append(d.plays[max(0, len(d.plays)-keptPlays):], p)
	return p.began
}

func (d *demo) tellArmed(ctx context.Context, word string) error {
	capacity, err := d.client.Capacity(ctx)
	if err != nil {
		return err
	}
	fleet := capacity.Fleet
	d.say("%s: %.2f MW against a contract of %.2f MW, shared among %s homes.", word, fleet.Armed.MW(), fleet.Sold().MW(), count(fleet.Devices.Armed))
	return nil
}

// trip tells the story of one event.
func (d *demo) trip(ctx context.Context) error {
	capacity, err := d.client.Capacity(ctx)
	if err != nil {
		return err
	}
	// Scale a small fleet up to the whole one, or it would not move the frequency.
	atFullSize := capacity.Fleet.Armed * WholeFleet / unit.Watts(d.Devices)
	with := grid.GB().Trip(lostGenerator, grid.Fleet{Watts: atFullSize, Delay: responseDelay})
	without := grid.GB().Trip(lostGenerator, grid.Fleet{})
	dips := (&scenario.Scenario{Duration: time.Minute, Frequency: with.Trace}).Dips()
	if len(dips) == 0 {
		return errors.New("the grid rode through the loss, with no dip")
	}

	tripped := d.play(with.Trace)
	d.say("A %s MW generator trips.", count(int(lostGenerator.MW())))
	if err := d.tellResponse(ctx, tripped.Add(dips[0].Crossing), tripped.Add(with.Nadir.At)); err != nil {
		return err
	}
	d.say("The grid model turns at %.3f Hz with %.0f MW of such homes, and at %.3f Hz without them.", with.Nadir.Hz, atFullSize.MW(), without.Nadir.Hz)
	if err := d.tellStorm(ctx, tripped.Add(dips[0].Release)); err != nil {
		return err
	}
	if err := d.tellArmed(ctx, "Armed again"); err != nil {
		return err
	}
	return d.tellSettlement(ctx, tripped)
}

// until polls the homes' stats until done returns true, or stepTimeout has passed.
func (d *demo) until(ctx context.Context, what string, done func(host.Stats) bool) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	for !done(d.homes.Stats()) {
		if !clock.Sleep(ctx, watchInterval) {
			return fmt.Errorf("gave up waiting for %s: %w", what, ctx.Err())
		}
	}
	return nil
}

func (d *demo) tellResponse(ctx context.Context, crossing, nadir time.Time) error {
	if err := d.until(ctx, "the dip", func(host.Stats) bool { return time.Now().After(crossing) }); err != nil {
		return err
	}
	d.say("Frequency falls through 49.8 Hz. Each home acts on its own reading, and asks nobody.")
	var half unit.Watts
	err := d.until(ctx, "the response", func(s host.Stats) bool {
		half = s.Delivered
		return time.Since(crossing) >= time.Second/2
	})
	if err != nil {
		return err
	}
	d.say("Half a second later the homes deliver %.2f MW.", half.MW())
	return d.until(ctx, "the nadir", func(host.Stats) bool { return time.Now().After(nadir) })
}

func (d *demo) tellStorm(ctx context.Context, release time.Time) error {
	if err := d.until(ctx, "the release", func(host.Stats) bool { return time.Now().After(release) }); err != nil {
		return err
	}
	d.say("Frequency is back. The storm: every home reports, and asks for a fresh plan.")
	if err := d.until(ctx, "the release", func(s host.Stats) bool { return s.Activated == 0 }); err != nil {
		return err
	}
	waiting := 0
	err := d.until(ctx, "every home", func(s host.Stats) bool {
		waiting = s.Rearming
		return waiting == 0 || time.Since(release) > 10*time.Second
	})
	switch {
	case err != nil:
		return err
	case waiting > 0:
		d.say("%s homes cannot get through. They keep their reports, and stay armed.", count(waiting))
	default:
		d.say("All %s reports are on three disks and every plan is fresh, %.2f s after the release.", count(d.Devices), time.Since(release).Seconds())
	}
	return nil
}

func (d *demo) tellSettlement(ctx context.Context, tripped time.Time) error {
	var statement api.Statement
	err := d.until(ctx, "the settlement", func(host.Stats) bool {
		time.Sleep(time.Second / 4)
		events, err := d.client.Events(ctx)
		if err != nil || len(events) == 0 {
			return false
		}
		event := events[len(events)-1]
		if event.Crossing.Before(tripped) || event.State == "running" {
			return false
		}
		statement, err = d.client.Settle(ctx, event.ID)
		return err == nil
	})
	if err != nil {
		return err
	}
	const joulesPerKWh = 3.6e6
	d.say("Settled: %s records, one for each home. %s delivered, %s had no share, %s used their fallback, %s are missing; %.1f kWh.",
		count(statement.Records), count(statement.Delivered), count(statement.NoShare), count(statement.Fallback), count(statement.Missing),
		statement.Energy/joulesPerKWh)
	return nil
}

// count writes a number with commas.
func count(n int) string { return humanize.Comma(int64(n)) }
