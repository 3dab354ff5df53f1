package refmeter

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"prearm/api"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

func TestAMeterThatStartsInAnOutageKeepsAllThatItsFleetNeeds(t *testing.T) {
	away := errors.New("no node answered")
	for name, c := range map[string]struct {
		band plan.Band
		err  error
		kept bool
	}{"FCR-D": {100, nil, true}, "static": {0, nil, false}, "never told": {0, away, true}} {
		synctest.Test(t, func(t *testing.T) {
			state := t.TempDir()
			boot := func(f unit.Millihertz, err error) *Meter {
				m := &Meter{
					Wall: time.Now, ReadClocks: oneNode(time.Now()), State: state, Log: slog.New(slog.DiscardHandler),
					Post: func(context.Context, api.Trace) error { return err },
					Band: func(context.Context) (plan.Band, time.Duration, error) { return c.band, 0, err },
					Read: func(context.Context) (unit.Millihertz, error) {
						time.Sleep(50 * time.Millisecond)
						return f, nil
					},
				}
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				if err := m.Run(ctx); err != nil {
					t.Fatal(err)
				}
				return m
			}
			boot(50_000, c.err)
			boot(49_930, away)
			if kept := slices.ContainsFunc(boot(50_000, away).backlog.samples, func(s sample) bool { return s.f == 49_930 }); kept != c.kept {
				t.Errorf("%s: want 49.93 Hz to be kept: %v", name, c.kept)
			}
		})
	}
}

func TestWildReadingsCrowdOutNoDip(t *testing.T) {
	for _, wild := range []int{1, 4} {
		var now unit.Instant
		m := &Meter{Wall: func() time.Time { return time.Unix(1e9, int64(now)) }}
		m.run = firstRun(m.Wall(), func() unit.Instant { return now })
		for _, stay := range [][2]int{{50_000, 200}, {49_600, 200}, {50_000, 200}, {57_000, wild}, {50_000, maxSamples}} {
			for i := range stay[1] {
				now += unit.Instant(50 * time.Millisecond)
				_ = m.take(unit.Millihertz(stay[0] + i%40))
			}
		}
		if n := len(m.backlog.samples); n > maxSamples/10 || !slices.ContainsFunc(m.backlog.samples, levels{}.isDip) {
			t.Errorf("after %d wild readings, %d samples are kept, or the dip is not", wild, n)
		}
	}
}

func TestHoursAtTheTriggerCrowdOutNoDip(t *testing.T) {
	for _, rest := range []unit.Millihertz{49_797, 49_770} {
		var b backlog
		for i := range 4 * 3600 * 20 {
			s := sample{runID{boot: 1}, unit.UTC(50 * (i + 1)), rest + unit.Millihertz(i*i%7)}
			if i%280_000/200 == 1 {
				s.f = 49_600 - unit.Millihertz(i%2*20)
			}
			b.keep(s)
		}
		_, saved, _ := decode(encode(b.taken, b.worthSaving()))
		for place, kept := range map[string][]sample{"memory": b.samples, "the disk": saved[0].samples} {
			if n := len(slices.DeleteFunc(slices.Clone(kept), func(s sample) bool { return s.f > 49_600 })); n != 400 {
				t.Errorf("at %v, %s has %d of the two dips' 400 samples", rest, place, n)
			}
		}
	}
}

func TestARefusedDipIsRecordedWholeInAnyBand(t *testing.T) {
	for _, band := range []plan.Band{0, 100, 10_000} {
		for _, taken := range []int{0, 150} {
			m := &Meter{State: t.TempDir(), Log: slog.New(slog.DiscardHandler)}
			m.backlog.levels = levels{band: band, told: true}
			for i := range 300 {
				m.backlog.keep(sample{runID{boot: 1}, unit.UTC(50 * (i + 1)), band.Trigger() + unit.Millihertz(30-i/100%2*90)})
			}
			if taken > 0 {
				m.backlog.posted(stretch{samples: m.backlog.samples[:taken]})
			}
			m.setAside(1)
			paths, _ := filepath.Glob(filepath.Join(m.State, refusedFolder, "*"))
			text, err := os.ReadFile(strings.Join(paths, ""))
			if n := strings.Count(string(text), "\n") - 1; n != 300 {
				t.Errorf("in band %d, with %d taken, the recording has %d of 300 samples: %v", band, taken, n, err)
			}
		}
	}
}

func TestTheDiskKeepsTheCalmBeforeADip(t *testing.T) {
	var b backlog
	for i := range unit.UTC(2000) {
		b.add(sample{runID{boot: 1}, 50 * (i + 1), 50_000 - unit.Millihertz(i/700%2*400)})
	}
	if first := b.worthSaving()[0].samples[0]; first.at > 30_000 {
		t.Errorf("a dip at 35 s is kept from %d ms", first.at)
	}
}

// B1025. The event of a timed product goes on after its dip, and has no score if its trace has a hole.
func TestTheDiskKeepsTheCalmInWhichATimedResponseRuns(t *testing.T) {
	for _, postedTo := range []int{0, 900} {
		b := backlog{levels: levels{timed: 30 * time.Second, told: true}}
		for i := range 2000 {
			f := plan.Nominal
			if i >= 700 && i < 800 {
				f = 49_600
			}
			if b.add(sample{runID{boot: 1}, unit.UTC(50 * (i + 1)), f}); i > 0 && i == postedTo {
				b.posted(b.batches(maxSamples)[0])
			}
		}
		saved := b.worthSaving()[0].samples
		if last := saved[len(saved)-1].at; last < 75_000 || last > 81_000 {
			t.Errorf("a dip that ends at 40 s is kept until %d ms", last)
		}
	}
}
