package observe

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/clock"
)

const (
	sampleInterval = 50 * time.Millisecond
	postInterval   = 500 * time.Millisecond
	// postTimeout is how long a post waits for one node before the next is tried.
	postTimeout = 2 * time.Second
)

// A Meter posts the frequency as the reference meter would. It resends later what the cluster cannot
// take now. It also plays the meter's faults, and the operator who then imports the true recording.
type Meter struct {
	admin    *client.Client
	poster   *client.Client // has a token that can only post; nil until that has been made
	live     *client.LiveMeter
	failures int
	hz       func(time.Time) float64
	unsent   time.Time

	faults atomic.Pointer[[]meterFault] // nil until time zero is known
	// spoiled are the periods whose true recording is yet to be imported.
	spoiled []period
}

// A period includes its start and not its end.
type period struct{ from, to time.Time }

type meterFault struct {
	period
	by time.Duration
	hz float64
}

// NewMeter returns a meter whose trace begins now. It posts with a token of its
// own, and uses c only to make that and to import recordings.
func NewMeter(c *client.Client, hz func(time.Time) float64) *Meter {
	return &Meter{admin: c, hz: hz, unsent: time.Now()}
}

// schedule tells the meter of its faults. Any that outlast the run end when the run does.
func (m *Meter) schedule(s *scenario.Scenario, zero time.Time) {
	var faults []meterFault
	for _, f := range s.Faults {
		if f.Do == scenario.Meter {
			faults = append(faults, meterFault{period{zero.Add(f.At), zero.Add(min(f.Until(), s.Duration))}, f.By, f.Hz})
		}
	}
	m.faults.Store(&faults)
}

// Run posts until ctx ends.
func (m *Meter) Run(ctx context.Context) {
	for clock.Sleep(ctx, postInterval) {
		// Whatever fails is tried again at the next post.
		if now := time.Now(); m.flush(ctx, now) == nil {
			_ = m.correct(ctx, now, now)
		}
	}
}

// finish posts and corrects all that is left of a run.
func (m *Meter) finish(ctx context.Context, end time.Time) error {
	if err := m.flush(ctx, end); err != nil {
		return err
	}
	return m.correct(ctx, m.unsent, end.Add(scenario.Never))
}

// faultAt returns the fault that holds at t, or nil. Of several, the last listed counts.
func (m *Meter) faultAt(t time.Time) *meterFault {
	if faults := m.faults.Load(); faults != nil {
		for i, f := range slices.Backward(*faults) {
			if !t.Before(f.from) && t.Before(f.to) {
				return &(*faults)[i]
			}
		}
	}
	return nil
}

// now reads the meter's clock.
func (m *Meter) now() time.Time {
	now := time.Now()
	if fault := m.faultAt(now); fault != nil {
		return now.Add(fault.by)
	}
	return now
}

// flush posts the samples up to a time, in one request for each stretch that has one fault or none.
func (m *Meter) flush(ctx context.Context, until time.Time) error {
	for m.unsent.Before(until) {
		fault, next := m.faultAt(m.unsent), m.unsent
		var samples []api.Sample
		for ; next.Before(until) && m.faultAt(next) == fault; next = next.Add(sampleInterval) {
			samples = append(samples, api.Sample{Time: next.UTC(), Hz: m.hz(next)})
		}
		if fault != nil {
			samples = fault.spoil(samples)
			m.noteSpoiled(fault)
		}
		err := m.post(ctx, samples)
		// A faulty meter's samples are dropped if they are refused, since nobody would
		// correct and resend them.
		if err != nil && (fault == nil || !refused(err)) {
			return err
		}
		m.unsent = next
	}
	return nil
}

func (m *Meter) post(ctx context.Context, samples []api.Sample) error {
	if len(samples) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, postTimeout)
	defer cancel()
	if m.poster == nil {
		// Use a new name, since an earlier attempt whose answer was lost may have created its token.
		token, err := m.admin.CreateToken(ctx, fmt.Sprint("meter-", time.Now().UnixMilli()), "meter")
		if err != nil {
			return err
		}
		m.poster = m.admin.WithToken(token.Secret)
		m.live = m.poster.LiveMeter(m.now)
	}
	err := m.live.Post(ctx, samples)
	if err != nil {
		m.failures++
		m.poster.Prefer(m.failures) // a node that is cut off may not know the token
	}
	return err
}

// refused reports whether the cluster rejected the samples themselves as invalid.
func refused(err error) bool {
	problem, answered := errors.AsType[*api.Problem](err)
	return answered && problem.Status == http.StatusUnprocessableEntity
}

// spoil returns what the faulty meter posts in place of true samples.
func (f *meterFault) spoil(samples []api.Sample) []api.Sample {
	if f.by == 0 && f.hz == 0 {
		return nil // it is dead
	}
	for i := range samples {
		samples[i].Time = samples[i].Time.Add(f.by)
		if f.hz != 0 {
			samples[i].Hz = f.hz
		}
	}
	return samples
}

// noteSpoiled notes the fault's own period, and the one to which its clock dates the samples.
func (m *Meter) noteSpoiled(f *meterFault) {
	for _, p := range []period{f.period, {f.from.Add(f.by), f.to.Add(f.by)}} {
		if !slices.Contains(m.spoiled, p) {
			m.spoiled = append(m.spoiled, p)
		}
	}
}

// correct imports the true recording, which reaches up to now, of each spoiled
// period that has ended by the given time. It waits until the meter is sound.
func (m *Meter) correct(ctx context.Context, now, endedBy time.Time) error {
	if m.faultAt(now) != nil {
		return nil
	}
	for i, p := range slices.Backward(m.spoiled) {
		if p.to.After(endedBy) {
			continue
		}
		if err := m.replace(ctx, p, now); err != nil {
			return err
		}
		m.spoiled = slices.Delete(m.spoiled, i, i+1)
	}
	return nil
}

// replace imports the true recording of a period. It has no samples for any part of the period that is
// still to come.
func (m *Meter) replace(ctx context.Context, p period, now time.Time) error {
	recording := api.Recording{From: p.from.UTC(), To: p.to.UTC(), Reason: "the meter was faulty"}
	for t := p.from; t.Before(p.to) && t.Before(now); t = t.Add(sampleInterval) {
		recording.Samples = append(recording.Samples, api.Sample{Time: t.UTC(), Hz: m.hz(t)})
	}
	ctx, cancel := context.WithTimeout(ctx, postTimeout)
	defer cancel()
	_, err := m.admin.ReplaceMeter(ctx, recording)
	if len(recording.Samples) == 0 && refused(err) {
		return nil // the period is so far ahead that the meter's samples were refused too
	}
	return err
}
