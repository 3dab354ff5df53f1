package apiserver_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/agent/refmeter"
	"prearm/internal/sys/depth"
	"prearm/protocol/unit"
)

// Promise 10. The dip is in a boot of the meter that reaches no node, and its machine restarts before and after.
func TestTheHomesDateADipThatTheMeterCannot(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	for name, c := range map[string]struct {
		ahead                time.Duration
		spare, twice, placed bool
		reporters            int
	}{
		"its clock is an hour slow":        {ahead: -time.Hour, reporters: 9, placed: true},
		"its clock is a day fast":          {ahead: day, reporters: 6, placed: true},
		"a spare has left a later hole":    {spare: true, reporters: 9, placed: true},
		"too few homes say so":             {ahead: day, reporters: 5},
		"the homes reported two like dips": {ahead: day, reporters: 9, twice: true},
	} {
		t.Run(name, func(t *testing.T) {
			state, spare := t.TempDir(), t.TempDir()
			inWorld(t, 5, func(w *world) {
				homes := w.armedFleet()
				w.ok(w.authority.TrustClock(w.ctx, api.TrustMeter))
				w.runMeter(state, 0, true, 8*time.Second) // a like dip, which the meter dates
				crossing := w.runMeter(state, c.ahead, false, 8*time.Second)
				time.Sleep(20 * time.Second)
				if c.spare {
					w.runMeter(spare, 0, true, day)
					time.Sleep(40 * time.Second)
					w.runMeter(spare, 0, true, day)
				}
				for _, h := range homes[:c.reporters] {
					if w.checkIn(h, h.report(1, crossing)); c.twice {
						w.checkIn(h, h.report(2, crossing.Add(15*time.Second)))
					}
				}
				w.runMeter(state, 0, true, day)

				waiting, _ := filepath.Glob(filepath.Join(state, "refused", "*.csv"))
				var e api.Event
				err := w.Call(w.ctx, http.MethodGet, "/v1/events/2", nil, &e)
				if (err == nil) != c.placed || (len(waiting) == 0) != c.placed {
					w.Fatalf("the event is %+v (%v), and %v is refused", e, err, waiting)
				}
				if !c.placed {
					return
				}
				if s := must(w.Settle(w.ctx, 2)); e.Crossing.Sub(crossing).Abs() > 200*time.Millisecond || s.Activations != c.reporters || s.Score.K == nil {
					w.Errorf("the crossing is out by %v, and the statement is %+v", e.Crossing.Sub(crossing), s)
				}
			})
		})
	}
}

// runMeter boots a reference meter for 20 s, and returns when a dip of 4 s begins.
func (w *world) runMeter(state string, ahead time.Duration, connected bool, dipAfter time.Duration) time.Time {
	nodes, crossing := w.ClockReader(), time.Now().Add(dipAfter)
	m := &refmeter.Meter{
		ReadClocks: nodes.Read, Post: nodes.PostLive, PostUndated: nodes.PostUndated, State: state, Log: slog.New(slog.DiscardHandler),
		Wall: func() time.Time { return time.Now().Add(ahead) },
		Read: func(context.Context) (unit.Millihertz, error) {
			time.Sleep(20 * time.Millisecond)
			since := time.Since(crossing)
			noise := unit.Millihertz(since.Abs() / (20 * time.Millisecond) % 2)
			if 0 <= since && since < 4*time.Second {
				return 49_600 + noise, nil
			}
			return 50_000 + noise, nil
		},
	}
	if !connected {
		m.ReadClocks = func(context.Context, func() time.Time) []api.Trip { return nil }
		m.Post, m.PostUndated = func(context.Context, api.Trace) error { return errors.New("no node answers") }, nil
	}
	ctx, cancel := context.WithTimeout(w.ctx, 20*time.Second)
	defer cancel()
	w.ok(m.Run(ctx))
	return crossing
}

// Promise 10. The meter was off in one dip, and was cut off with its homes in the next. It is back before they are.
func TestAnUndatedDipIsNotTakenForAnEarlierOneWhileItsHomesAreAway(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	state := t.TempDir()
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		w.ok(w.authority.TrustClock(w.ctx, api.TrustMeter))
		w.runMeter(state, 0, true, day)
		missed := time.Now().Add(10 * time.Second)
		time.Sleep(30 * time.Second)
		for _, h := range homes {
			w.checkIn(h, h.report(1, missed))
		}
		w.runMeter(state, day, false, 8*time.Second)
		w.runMeter(state, 0, true, day)
		if waiting, _ := filepath.Glob(filepath.Join(state, "refused", "*.csv")); len(waiting) != 1 {
			w.Error("the dip was dated, though no home has reported it")
		}
	})
}

// Promise 9.
func TestAMetersTokenHoldsUpNoStatement(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.armedFleet()
		w.dip()
		stolen := must(w.CreateToken(w.ctx, "stolen", "meter")).Secret
		for range 4 {
			defer w.hold("POST /v1/meter/undated", stolen, 99).Close()
		}
		began := time.Now()
		settling := w.hold("POST /v1/events/1/statements", w.profile.Token, 0)
		defer settling.Close()
		if answer, _ := io.ReadAll(settling); !bytes.HasPrefix(answer, []byte("HTTP/1.1 20")) || time.Since(began) > 5*time.Second {
			w.Errorf("after %v, the answer is %.30q", time.Since(began), answer)
		}
	})
}
