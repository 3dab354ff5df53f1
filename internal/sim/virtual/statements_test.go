package virtual

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"prearm/api/client"
	"prearm/internal/sys/depth"
)

// expectReportsSettled fails unless the statements together hold, to 2%, the energy of the saved reports, and call no record missing.
// It is for a fleet in which every home is honest and sound, and has saved its reports.
func expectReportsSettled(o *operator) error {
	page, err := o.client.Devices(o.ctx, client.DeviceFilter{Limit: 1000})
	if err != nil {
		return err
	}
	var reported, settled float64
	for _, d := range page.Devices {
		activations, err := o.client.Activations(o.ctx, d.ID)
		if err != nil {
			return err
		}
		for _, a := range activations {
			reported += a.Energy
		}
	}
	events, err := o.client.Events(o.ctx)
	wrong := []error{err}
	for _, e := range events {
		s, err := o.client.Settle(o.ctx, e.ID)
		if err != nil {
			return err
		}
		settled += s.Energy
		if s.Missing > 0 {
			wrong = append(wrong, fmt.Errorf("every report is saved, but event %d has %d of %d records missing", e.ID, s.Missing, s.Records))
		}
	}
	if math.Abs(settled-reported) > 0.02*reported {
		wrong = append(wrong, fmt.Errorf("the homes' saved reports have %.0f J, and the statements %.0f J, which is %.1f%% less", reported, settled, 100*(1-settled/reported)))
	}
	return errors.Join(wrong...)
}

// Frequency rests just above 49.85 Hz. The meter ends the event there, but a sound sensor's noise keeps its home from releasing.
func TestEnergyIsSettledThoughFrequencyRestsAtTheReleaseLevel(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	const text = `{name: rests, seed: 1, duration: 110s, contract: {lease: 30s}, regions: [{name: north, devices: 200, mw: 0.12}],
		frequency: {points: [[0s, 50], [10s, 50], [11s, 49.7], [18s, 49.7], %s]}}`
	for name, points := range map[string]string{
		"well clear of it, between two dips": `[22s, 49.87], [30s, 49.87], [31s, 49.7], [60s, 49.7], [70s, 50]`,
		"2 mHz above it, between two dips":   `[22s, 49.852], [30s, 49.852], [31s, 49.7], [60s, 49.7], [70s, 50]`,
		"2 mHz above it, after one dip":      `[22s, 49.852], [62s, 49.852], [70s, 50]`,
		"rising through it at 0.3 mHz/s":     `[22s, 49.845], [82s, 49.863], [90s, 50]`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := play(t, parsed(t, fmt.Sprintf(text, points)), crash, at(105*time.Second), expectReportsSettled)
			o.demand(t, o.Kept(), "broken: %v", o.Broken())
		})
	}
}

// Homes whose sensors have stuck have power for 3 s, ten seconds before a dip. The meter is rebooting, and the
// nodes lose power before it is back, so those false trips have dates that reach into the event.
func TestAFalseTripWithALooseDateIsInNoRecord(t *testing.T) {
	t.Parallel()
	o := play(t, parsed(t, `{name: loose-false-trips, seed: 1, duration: 70s, contract: {lease: 12s}, fleet: {stuck: {share: 0.5}},
		regions: [{name: north, devices: 100, mw: 0.03}], frequency: {points: [[0s, 50], [45s, 50], [45.5s, 49.6], [51s, 49.6], [51.5s, 50]]},
		faults: [{at: 28s, do: reboot_meter, for: 30s}, {at: 30s, do: reboot_devices, share: 1, for: 2s},
			{at: 35s, do: reboot_devices, share: 1, for: 2s}, {at: 40s, do: kill, node: all, for: 15s}]}`), powerLoss)
	o.demand(t, o.Kept(), "broken: %v", o.Broken())
}

// A device is revoked ten seconds before a dip, while the meter reboots. The statement is settled and closed as soon as the event is listed.
func TestADeviceRevokedBeforeAnEventHasNoRecord(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	const text = `{name: revoked-%d, seed: 1, duration: 70s, contract: {lease: 12s}, regions: [{name: north, devices: 60, mw: 0.035}],
		frequency: {points: [[0s, 50], [30s, 50], [30.5s, 49.6], [33s, 49.6], [33.5s, 50]]}, faults: [{at: 15s, for: %[1]dms, do: reboot_meter}]}`
	revoke := func(o *operator) error {
		page, err := o.client.Devices(o.ctx, client.DeviceFilter{Limit: 1})
		if err != nil {
			return err
		}
		return o.client.Revoke(o.ctx, page.Devices[0].ID)
	}
	closeAtOnce := func(o *operator) (err error) {
		for range 400 {
			time.Sleep(50 * time.Millisecond)
			events, _ := o.client.Events(o.ctx)
			if len(events) == 0 {
				continue
			}
			s, unsettled := o.client.Settle(o.ctx, events[0].ID)
			if err = unsettled; err != nil {
				continue
			}
			if s.Records != 59 {
				_, err = o.client.CloseStatement(o.ctx, events[0].ID, s.Revision)
				return fmt.Errorf("revision %d has %d records, %d of them missing, for 59 enrolled devices; closing it gave the error %w", s.Revision, s.Records, s.Missing, err)
			}
			return nil
		}
		return errors.Join(errors.New("the event was never settled"), err)
	}
	for away := 25000; away < 26000; away += 250 { // the meter posts twice a second, and reads the nodes' clocks once
		t.Run(fmt.Sprint(away), func(t *testing.T) {
			t.Parallel()
			play(t, parsed(t, fmt.Sprintf(text, away)), crash, untoldRevocation, at(20*time.Second), revoke, at(39*time.Second), closeAtOnce)
		})
	}
}

var untoldRevocation = excuse("the checker is not told that a device is revoked, and so is owed no record", "settlement")

// revokedBeforeABlackout has a dip at 30 s, while the meter reboots. The nodes lose power before it can read their clocks again.
// One of 60 devices is revoked at the given time.
func revokedBeforeABlackout(t *testing.T, revoked time.Duration, faults string, records int) {
	t.Helper()
	revoke := func(o *operator) error {
		page, err := o.client.Devices(o.ctx, client.DeviceFilter{Limit: 1})
		if err != nil {
			return err
		}
		return o.client.Revoke(o.ctx, page.Devices[0].ID)
	}
	count := func(o *operator) error {
		s, err := o.client.Settle(o.ctx, 1)
		if err == nil && s.Records != records {
			return fmt.Errorf("the statement has %d records for %d enrolled devices", s.Records, records)
		}
		return err
	}
	play(t, parsed(t, `{name: revoked-before-a-blackout, seed: 1, duration: 80s, contract: {lease: 12s}, regions: [{name: north, devices: 60, mw: 0.035}],
		frequency: {points: [[0s, 50], [30s, 50], [30.5s, 49.6], [33s, 49.6], [33.5s, 50]]},
		faults: [{at: 15s, for: 30s, do: reboot_meter}, {at: 40s, for: 10s, do: kill, node: all}`+faults+`]}`), powerLoss,
		untoldRevocation, at(revoked), revoke, at(75*time.Second), count)
}

func TestADeviceRevokedBeforeABlackoutHasNoRecordAfterIt(t *testing.T) {
	t.Parallel()
	revokedBeforeABlackout(t, 20*time.Second, "", 59)
}

func TestADeviceRevokedInADipKeepsItsRecordAfterABlackout(t *testing.T) {
	t.Parallel()
	revokedBeforeABlackout(t, 30500*time.Millisecond, "", 60)
}

// No home has power in the dip, so nothing at all dates it by the clock that dated the revocation.
func TestADeviceRevokedBeforeADipThatNoHomeSawHasNoRecord(t *testing.T) {
	t.Parallel()
	revokedBeforeABlackout(t, 20*time.Second, ", {at: 25s, for: 12s, do: reboot_devices, share: 1}", 59)
}

// undatedFalseTrips gives homes with faulty sensors power for 3 s, and no way to learn the time. They have none in the dip that follows.
func undatedFalseTrips(t *testing.T, nadirHz float64) {
	t.Helper()
	count := func(o *operator) error {
		s, err := o.client.Settle(o.ctx, 1)
		if err == nil && s.Activations > 0 {
			return fmt.Errorf("the statement has %d activations, though no home had power in the dip", s.Activations)
		}
		return err
	}
	play(t, parsed(t, fmt.Sprintf(`{name: undated-false-trips, seed: 1, duration: 90s, contract: {lease: 12s}, fleet: {stuck: {share: 0.5}},
		regions: [{name: north, devices: 100, mw: 0.03}], frequency: {points: [[0s, 50], [45s, 50], [45.5s, %v], [51s, %[1]v], [51.5s, 50]]},
		faults: [{at: 29s, do: cut_region, region: north, for: 30s}, {at: 30s, do: reboot_devices, share: 1, for: 2s},
			{at: 35s, do: reboot_devices, share: 1, for: 25s}]}`, nadirHz)), crash, at(85*time.Second), count)
}

func TestAFalseTripWithNoDateIsInNoRecord(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	undatedFalseTrips(t, 49.6)
}

// Some of the faulty sensors read 49.7 Hz.
func TestAFalseTripWithNoDateAndTheDipsOwnDepthIsInNoRecord(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	undatedFalseTrips(t, 49.7)
}
