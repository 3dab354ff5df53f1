package observe

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/clock"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

const (
	day = 24 * time.Hour

	// A meddler waits for no answer before its next request, so up to 100 are open at once.
	meddleInterval = 200 * time.Millisecond
	meddleTimeout  = 20 * time.Second
)

// A meddler is an operator whose requests are well formed, and as costly or odd as the API allows. None of
// them changes the run's results: its recordings are of earlier dates, and its blocks are a year ahead.
type meddler struct {
	*Observer
	random *rand.Rand
}

var meddlings = []struct {
	name string
	do   func(meddler, context.Context) error
}{
	{"import a sparse week", meddler.importSparseWeek},
	{"import a flapping recording", meddler.importFlapping},
	{"import a dip of a week", meddler.importEndlessDip},
	{"settle an old event", meddler.settleOldEvent},
	{"book blocks at their limits", meddler.bookBlocks},
	{"read a long period", meddler.readLongPeriod},
	{"churn tokens", meddler.churnTokens},
	{"ask for what is not there", meddler.askForNothing},
}

// meddle plays the scenario's i-th fault. The cluster may refuse any request,
// or be unavailable, but an internal error fails the run.
func (o *Observer) meddle(ctx context.Context, i int) {
	select {
	case <-o.begun:
	case <-ctx.Done():
		return
	}
	f := o.scenario.Faults[i]
	random := rand.New(rand.NewPCG(o.scenario.Seed, uint64(i)))
	turn := random.IntN(len(meddlings))
	var requests sync.WaitGroup
	defer requests.Wait()
	for wait := time.Until(o.zero.Add(f.At)); clock.Sleep(ctx, wait) && time.Since(o.zero) < f.Until(); wait = meddleInterval {
		turn++
		meddling := meddlings[turn%len(meddlings)]
		m := meddler{o, rand.New(rand.NewPCG(random.Uint64(), 0))}
		requests.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, meddleTimeout)
			defer cancel()
			o.noteMeddling(meddling.name, meddling.do(m, ctx))
		})
	}
}

func (o *Observer) noteMeddling(name string, err error) {
	outcome := "done"
	if err != nil {
		outcome = err.Error()
	}
	o.log.Printf("%7.2f s  %s: %.100s", time.Since(o.zero).Seconds(), name, outcome)
	if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Status == http.StatusInternalServerError {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.failures = errors.Join(o.failures, fmt.Errorf("a request to %s met an internal error: %w", name, err))
	}
}

func pick[T any](m meddler, from ...T) T { return from[m.random.IntN(len(from))] }

// importOld posts a recording that ends 30 days or more before the run. They
// start in few places, so that they also overlap and contradict each other.
func (m meddler) importOld(ctx context.Context, count int, interval time.Duration, hz func(i int) float64) error {
	start := m.zero.Add(-pick(m, 40*day, 43*day, 400*day))
	samples := make([]api.Sample, count)
	for i := range samples {
		samples[i] = api.Sample{Time: start.Add(time.Duration(i) * interval).UTC(), Hz: hz(i)}
	}
	return m.client.PostMeter(ctx, samples)
}

func (m meddler) importSparseWeek(ctx context.Context) error {
	return m.importOld(ctx, 7*24*60, time.Minute, func(int) float64 { return scenario.NominalHz })
}

// importFlapping crosses the trigger at every other sample: too fast to be
// released, or just slowly enough to make a new event each time.
func (m meddler) importFlapping(ctx context.Context) error {
	interval := pick(m, time.Millisecond, 600*time.Millisecond, 13*time.Second)
	return m.importOld(ctx, pick(m, 100, 100, 2000, api.MaxSamples/10), interval, func(i int) float64 { return []float64{40, 60}[i%2] })
}

func (m meddler) importEndlessDip(ctx context.Context) error {
	return m.importOld(ctx, 7*24*60, time.Minute, func(int) float64 { return 49.7 })
}

func (m meddler) settleOldEvent(ctx context.Context) error {
	events, err := m.client.Events(ctx)
	if err != nil || len(events) == 0 {
		return err
	}
	event := pick(m, events...)
	statement, err := m.client.Settle(ctx, event.ID)
	if err != nil {
		return err
	}
	return m.client.Export(ctx, event.ID, statement.Revision, pick(m, client.RecordsCSV, client.RecordsParquet, client.SeriesCSV), io.Discard)
}

// bookBlocks keeps the standing shares, but books the most, shortest and largest
// blocks, and has devices renew as often or as seldom as is allowed.
func (m meddler) bookBlocks(ctx context.Context) error {
	if len(m.scenario.Amendments) > 0 {
		return nil // it would undo them
	}
	sale, terms := m.scenario.Sales()[0], m.scenario.Contract
	c := api.Contract{Product: sale.Product, Shares: sale.Shares, Lease: api.InSeconds(terms.Lease), Sustain: api.InSeconds(terms.Sustain)}
	c.CheckIn = api.InSeconds(pick(m, 0, terms.Lease/4, terms.Lease/12))
	from := m.zero.Add(365 * day)
	for range pick(m, 1, contract.MaxBlocks) {
		block := api.Block{From: from, To: from.Add(terms.Lease), Product: new(pick(m, contract.Static, contract.Droop))}
		block.Shares = map[string]unit.Watts{pick(m, m.scenario.Regions...).Name: contract.MaxShare}
		c.Blocks = append(c.Blocks, block)
		from = block.To
	}
	_, err := m.client.Overselling().SetContract(ctx, c)
	return err
}

func (m meddler) readLongPeriod(ctx context.Context) error {
	to := m.zero.Add(pick(m, day, -39*day, 36500*day))
	from := to.Add(-pick(m, 366*day, time.Millisecond))
	if m.random.IntN(2) == 0 {
		_, err := m.client.Strays(ctx, from, to)
		return err
	}
	_, err := m.client.Availability(ctx, from, to)
	return err
}

func (m meddler) churnTokens(ctx context.Context) error {
	name := strings.Repeat("x", pick(m, 1, 63))
	if _, err := m.client.CreateToken(ctx, name, "read"); err != nil {
		return err
	}
	return m.client.RevokeToken(ctx, name)
}

func (m meddler) askForNothing(ctx context.Context) (err error) {
	id := pick[uint64](m, 0, math.MaxInt64, math.MaxUint64)
	switch m.random.IntN(6) {
	case 0:
		_, err = m.client.Settle(ctx, id)
	case 1:
		_, err = m.client.Audit(ctx, id)
	case 2:
		_, err = m.client.Devices(ctx, client.DeviceFilter{Name: strings.Repeat("\x00", 1000), After: fmt.Sprintf("%016x", id)})
	case 3:
		_, err = m.client.Availability(ctx, m.zero, m.zero.Add(pick(m, 0, -day, 36500*day)))
	case 4:
		_, err = m.client.CreateToken(ctx, strings.Repeat("x", pick(m, 0, 64, 4000)), "read")
	default:
		err = m.client.Export(ctx, 1, pick(m, -1, math.MaxInt), client.SeriesCSV, io.Discard)
	}
	return err
}
