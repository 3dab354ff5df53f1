package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"prearm/api"
	"prearm/internal/agent/driver"
	"prearm/internal/agent/driver/sunspec"
	"prearm/internal/sys/clock"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// maxSensorStep is the coarsest resolution that a probe accepts. It is the gap between two levels of a plan.
const maxSensorStep unit.Millihertz = 10

// Findings are what a probe measured, and its verdict.
type Findings struct {
	// Hardware is a hash of the settings that were tried.
	Hardware string `json:"hardware"`
	// Side is the way in which they were tried. Earlier releases leave it out.
	Side *plan.Side `json:"side,omitempty"`

	// Rate is readings a second. Refresh is the time between two new values, which
	// is longer if the sensor repeats itself. Resolution is its smallest step.
	Rate       float64         `json:"readings_per_s"`
	Refresh    api.Seconds     `json:"refresh_s"`
	Resolution unit.Millihertz `json:"resolution_mhz"`

	// Stands is the shortest time in which the value changed twice. No measurement is kept for so long, however late a poll was.
	Stands api.Seconds `json:"stands_s"`
	// Switched says that the equipment is a load, which is either on or off.
	Switched bool `json:"switched"`
	// Asked is the response that was tried, and Delivered the most that was read back.
	Asked     unit.Watts `json:"asked_w"`
	Delivered unit.Watts `json:"delivered_w"`
	// ToStart and ToFull run from a command until the power meter showed a tenth of that, and nine tenths.
	// Earlier releases leave ToStart out.
	ToStart api.Seconds `json:"to_start_s,omitempty"`
	ToFull  api.Seconds `json:"to_full_s"`
	// ToTurn is ToStart for a command that came straight after another. It is measured only of a battery.
	ToTurn api.Seconds `json:"to_turn_s,omitempty"`
	// SlowestRead is the longest that a read of the equipment took. A command may have to wait that
	// long behind one.
	SlowestRead api.Seconds `json:"slowest_read_s"`
	// Reverted is how long after the last command the equipment let go by itself.
	Reverted api.Seconds `json:"reverted_s"`
	// StepsBack says that a battery's draw then came back between one reading and the next, and not by a ramp.
	StepsBack bool `json:"steps_back,omitempty"`
	// ShowsStatus says that a SunSpec inverter fills in its status points, so that zeros there mean that it is off.
	ShowsStatus bool `json:"shows_status,omitempty"`
	// ShowsState says the same of the point in which it says that it is running.
	ShowsState bool `json:"shows_state,omitempty"`
	// Back is what a battery did the other way. It is nil if that could not be tried, and earlier releases leave it out.
	Back *BackFindings `json:"back,omitempty"`
	// ToReverse is ToFull for a response that began on the other side of zero, or zero if none was tried.
	ToReverse api.Seconds `json:"to_reverse_s,omitempty"`

	// StartsWithin and FullWithin are the verdict's times from a crossing, for the installer to see.
	StartsWithin api.Seconds `json:"starts_within_s"`
	FullWithin   api.Seconds `json:"full_within_s"`
	// Refusals are the reasons why the equipment cannot keep the promise.
	Refusals []string `json:"refusals"`

	// shared says that two devices take turns at the equipment.
	shared bool
}

func (f *Findings) refuse(format string, args ...any) {
	f.Refusals = append(f.Refusals, fmt.Sprintf(format, args...))
}

// Probe tests the sensor, and holds the equipment at full response for about 5 s. A battery is then run the other way. It saves the
// findings for Run. An error means that the test could not be made; unfit equipment gives Refusals
// instead.
func Probe(ctx context.Context, c Config) (Findings, error) {
	credential, err := c.loadCredential()
	if err != nil {
		return Findings{}, err
	}
	dir, owners, side := folder(c.State), c.ownersFolder(), credential.Envelope.Side
	if err := c.claimFolders(); err != nil {
		return Findings{}, err
	}
	if err := dir.isOwn(credential.ID); err != nil && c.beside == nil {
		return Findings{}, err
	}
	lock, _, err := dir.openState(credential.ID)
	if err != nil {
		return Findings{}, err
	}
	defer lock.Close()
	if dir.loadKept(credential).Revocation != nil {
		return Findings{}, errors.New("this device has been revoked: enrol it under a new name, with a new key")
	}
	if owners.optedOut() {
		return Findings{}, fmt.Errorf("the owner has opted out, and a probe moves the equipment: ask them to opt in, or to remove %s", owners.path(optOutFile))
	}
	limits, err := owners.limits(c.Owner)
	if err != nil {
		return Findings{}, fmt.Errorf("%w, or remove %s", err, owners.path(limitsFile))
	}
	limit, err := c.probeLimit(ctx, side)
	if err != nil {
		return Findings{}, err
	}
	sensor, equipment, err := c.open(credential.Kind)
	if err != nil {
		return Findings{}, err
	}
	tried := equipment
	if side == plan.High {
		tried = newSharedBattery(equipment, &steward{}).seenBy(side)
	}
	meter := openMeter(c.siteMeter())
	if meter != nil {
		defer meter.Close()
	}
	if limit != nil {
		tried = &withinExport{Equipment: tried, ExportConfig: limit, meter: meter}
	}
	if credential.Kind == checkin.Battery {
		tried = c.withinOtherLimit(ctx, tried, equipment, side, meter)
	}
	// The probe of the battery's other side may have only just let go.
	if c.Down != nil && !clock.Sleep(ctx, min(time.Until(c.lastOnEither(folder.handedBack).Add(resumeTimeout)), resumeTimeout)) {
		return Findings{}, errors.Join(ctx.Err(), sensor.Close(), equipment.Close())
	}
	f, err := probe(ctx, sensor, tried, credential.Applicant, limits)
	if err := errors.Join(err, sensor.Close(), equipment.Close()); err != nil {
		return Findings{}, err
	}
	if inverter, is := equipment.(*sunspec.Inverter); is {
		f.ShowsStatus, f.ShowsState = inverter.ShowsStatus(), inverter.ShowsState()
	}
	if f.shared = c.Down != nil; f.shared {
		f.judgeSpeed()
	}
	f.StartsWithin, f.FullWithin = api.InSeconds(f.starts()), api.InSeconds(f.full())
	f.Hardware, f.Side = c.fingerprint(credential.Rating), &side
	text, err := json.MarshalIndent(f, "", "  ")
	if err := errors.Join(err, dir.write(probeFile, text)); err != nil {
		return f, err
	}
	dir.markLate(nil)
	dir.markHolding(false)
	return f, nil
}

func probe(ctx context.Context, sensor Sensor, equipment Equipment, enrolled api.Applicant, limits Limits) (Findings, error) {
	// Test the sensor and the equipment at once, as they are used in service, since they may share a bus.
	f := Findings{Switched: enrolled.Kind.Switched(), Refusals: []string{}}
	var readings []reading
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() (err error) {
		readings, err = watch(ctx, sensor)
		return err
	})
	both.Go(func() error { return (&trial{equipment: equipment, Findings: &f}).run(ctx, enrolled, limits) })
	if err := both.Wait(); err != nil {
		return f, err
	}
	f.judgeSensor(readings)
	f.judgeSpeed()
	return f, nil
}

func (f folder) passedProbe(hardware string, side plan.Side) (*Findings, error) {
	var found Findings
	text, err := os.ReadFile(f.path(probeFile))
	switch {
	case err != nil || json.Unmarshal(text, &found) != nil:
		return nil, fmt.Errorf("%s has no probe of this equipment: run prearm-agent probe first", f)
	case found.Hardware != hardware:
		return nil, errors.New("the sensor, the equipment or its rating has changed since the probe: run prearm-agent probe again")
	case found.Side != nil && *found.Side != side:
		return nil, fmt.Errorf("the probe tried the answer to a %s, and this credential is for a %s: run prearm-agent probe again", found.Side.Event(), side.Event())
	case len(found.Refusals) > 0:
		return nil, fmt.Errorf("the probe refused this equipment: %s", strings.Join(found.Refusals, "; "))
	}
	return &found, nil
}

type reading struct {
	at time.Time
	f  unit.Millihertz
}

func watch(ctx context.Context, sensor Sensor) ([]reading, error) {
	ctx, stop := context.WithTimeout(ctx, maxSensorWait)
	defer stop()
	var readings []reading
	var failure error
	start, changes := time.Now(), 0
	driver.Watch(ctx, sensor.Frequency, func(f unit.Millihertz, err error) {
		failure = err
		if err == nil {
			if n := len(readings); n == 0 {
				start = time.Now()
			} else if readings[n-1].f != f {
				changes++
			}
			readings = append(readings, reading{time.Now(), f})
		}
		if time.Since(start) >= minSensorWait && changes >= minSensorChanges || time.Since(start) >= firstReadingWait && len(readings) == 0 {
			stop()
		}
	})
	if len(readings) < 2 {
		return nil, errors.Join(errors.New("the sensor gives no readings"), failure)
	}
	return readings, nil
}

// judgeSensor measures how often the sensor's value changes, since a meter that is read twenty times a
// second may measure only once. It uses the second shortest gap between changes: a quiet grid makes
// long gaps, and one late reading makes a single short one.
func (f *Findings) judgeSensor(readings []reading) {
	period := readings[len(readings)-1].at.Sub(readings[0].at) / time.Duration(len(readings)-1)
	f.Rate = float64(time.Second) / float64(max(period, 1))
	shortest, second, stands := maxSensorWait, maxSensorWait, maxSensorWait
	var changed, before time.Time // the readings on either side of the last change
	for i, r := range readings[1:] {
		step := max(r.f-readings[i].f, readings[i].f-r.f)
		if step == 0 {
			continue
		}
		if f.Resolution == 0 || step < f.Resolution {
			f.Resolution = step
		}
		gap := r.at.Sub(changed)
		shortest, second, changed = min(shortest, gap), min(second, max(shortest, gap)), r.at
		stands, before = min(stands, r.at.Sub(before)), readings[i].at
	}
	f.Stands = api.InSeconds(stands.Truncate(time.Millisecond))
	f.Refresh = api.InSeconds(max(second, period).Round(time.Millisecond))
	switch {
	case f.Resolution > maxSensorStep:
		f.refuse("too coarse: the sensor moves in steps of %d mHz, and plans are %d mHz apart", f.Resolution, maxSensorStep)
	case second == maxSensorWait:
		f.refuse("too coarse, or stuck: the sensor hardly moved from %v in %v", readings[0].f, maxSensorWait)
	}
}
