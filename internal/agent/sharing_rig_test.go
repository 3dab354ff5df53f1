package agent

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"prearm/internal/agent/driver"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A plant is a battery of 10 kWh that idles unless it is commanded, obeys after 80 ms, and has a gauge in steps of 1%.
type plant struct {
	mu     sync.Mutex
	stored float64 // joules
	// It draws old until lands, then set until reverts, and then nothing.
	old, set             unit.Watts
	lands, reverts, last time.Time
	writes, changes      int
	solar                bool
	// Its meter is out by offset, and by up to 10 W if it has noise.
	offset unit.Watts
	noise  *rand.Rand
}

// with brings the charge up to now, and calls do with the draw.
func (p *plant) with(do func(draw unit.Watts)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now, draw := time.Now(), p.set
	if now.Before(p.lands) {
		draw = p.old
	} else if !now.Before(p.reverts) {
		draw = 0
	}
	if !p.last.IsZero() {
		p.stored += float64(draw) * now.Sub(p.last).Seconds()
	}
	p.last = now
	do(draw)
}

func (p *plant) draw() (w unit.Watts) {
	p.with(func(draw unit.Watts) { w = draw })
	return w
}

func (p *plant) percent() (percent float64) {
	p.with(func(unit.Watts) { percent = p.stored / float64(100*driver.WattHour) })
	return percent
}

func (p *plant) Read(context.Context) (s driver.State, _ error) {
	stored := unit.Joules(p.percent()) * 100 * driver.WattHour
	p.with(func(draw unit.Watts) {
		if draw += p.offset; p.noise != nil {
			draw += unit.Watts(p.noise.IntN(21) - 10)
		}
		left := max(time.Until(p.reverts), 0)
		s = driver.State{Draw: draw, Solar: p.solar, Held: left > 0, RevertIn: left, Stored: stored, Capacity: 10_000 * driver.WattHour}
	})
	return s, nil
}

func (p *plant) Hold(_ context.Context, w unit.Watts, revert time.Duration) error {
	p.with(func(draw unit.Watts) {
		if p.writes++; w != p.set || !time.Now().Before(p.reverts) {
			p.old, p.set, p.lands = draw, w, time.Now().Add(80*ms)
			p.changes++
		}
		p.reverts = time.Now().Add(revert)
	})
	return nil
}

func (p *plant) Release(ctx context.Context) error { return p.Hold(ctx, 0, 0) }

func (*plant) Reclaim(context.Context, time.Duration, time.Time) error { return nil }

func (*plant) Close() error { return nil }

// mortal is a plant as one agent reaches it. Once that has been killed, nothing that it does has effect.
type mortal struct {
	*plant
	h *home
}

func (m mortal) Hold(ctx context.Context, w unit.Watts, revert time.Duration) error {
	if err := m.h.act(func(f *facts) bool { return !f.mute }); err != nil {
		return err
	}
	return m.plant.Hold(ctx, w, revert)
}

func (m mortal) Release(ctx context.Context) error { return m.Hold(ctx, 0, 0) }

// A sharedHome is a home whose battery is a plant. down is its agent in a second fleet, if it has one.
type sharedHome struct {
	*home
	down  *home
	plant *plant
}

func newSharedHome(t *testing.T, percent float64) *sharedHome {
	h := &sharedHome{home: newHome(t), plant: &plant{stored: percent * float64(100*driver.WattHour)}}
	h.meterLag = 100 * ms
	return h
}

func (h *sharedHome) start() *sharedHome {
	if h.down == nil {
		h.startOn(mortal{h.plant, h.home}, 200*ms)
		return h
	}
	h.steward = h.newSteward()
	h.down.steward, h.down.second, h.down.side = h.steward, true, plan.High
	shared := newSharedBattery(h.plant, h.steward)
	h.startOn(shared.seenBy(plan.Low), 200*ms)
	h.down.startOn(shared.seenBy(plan.High), 200*ms)
	return h
}

func (h *sharedHome) grid(hz unit.Millihertz, d time.Duration) {
	if h.down != nil {
		h.down.set(func(f *facts) { f.hz = hz })
	}
	h.home.grid(hz, d)
}

func (h *sharedHome) request(method, path, body string) *httptest.ResponseRecorder {
	request, answer := httptest.NewRequest(method, "http://localhost"+path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded") // as curl sends
	newPage(h.t.Context(), "", h.agent).ServeHTTP(answer, request)
	return answer
}

func after(d time.Duration) string { return time.Now().Add(d).Format(time.RFC3339) }

// wish sends a schedule of one step.
func (h *sharedHome) wish(draw unit.Watts, lasts time.Duration) {
	h.t.Helper()
	if answer := h.request("PUT", "/schedule", fmt.Sprintf(`{"expires": %q, "steps": [{"draw_w": %d}]}`, after(lasts), draw)); answer.Code != 200 {
		h.t.Fatalf("the schedule was refused: %s", answer.Body)
	}
}

func (h *sharedHome) wantDraw(want unit.Watts, when string) {
	h.t.Helper()
	if got := h.plant.draw(); got != want {
		s := h.status()
		h.t.Errorf("%s it draws %d W, want %d; status %+v, sharing %+v", when, got, want, s, s.Sharing)
	}
}

// wantReport checks a home's only report, which is to be within 2% of its share for so long.
func wantReport(h *home, baseline unit.Watts, seconds float64) {
	h.t.Helper()
	r := h.now().reports
	if len(r) != 1 || r[0].Baseline != baseline || math.Abs(r[0].Energy.Joules()/float64(share)/seconds-1) > 0.02 || r[0].Notes.Rebased || r[0].Notes.BaselineAge > ms || h.now().wasLate {
		h.t.Errorf("it reported %+v, want %v s of its share from %d W", r, seconds, baseline)
	}
}

// A house is the rest of a site, and its meter, which is one reading late unless it is prompt.
type house struct {
	load      atomic.Int64
	meterDead atomic.Bool
	prompt    atomic.Bool
	draw      func() unit.Watts
}

func newHouse(t *testing.T, equipment []func() unit.Watts, readers ...meterReader) *house {
	h := &house{}
	h.draw = func() unit.Watts {
		site := unit.Watts(h.load.Load())
		for _, draw := range equipment {
			site += draw()
		}
		return site
	}
	var shown, next unit.Watts
	var measured time.Time
	ctx, stop := context.WithCancel(context.Background())
	t.Cleanup(stop)
	go watchMeter(ctx, func() (unit.Watts, error) {
		if time.Since(measured) >= time.Second {
			shown, next, measured = next, h.draw(), time.Now()
		}
		if h.meterDead.Load() {
			return 0, errBroken
		}
		if h.prompt.Load() {
			return h.draw(), nil
		}
		return shown, nil
	}, checkOf(t), readers...)
	return h
}
