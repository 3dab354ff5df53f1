package laggard

import (
	"testing"
	"time"

	"prearm/protocol/wire"
)

// A watcher is one node, with six peers.
type watcher struct {
	Gauge
	peers []*Peer
}

func newWatcher() *watcher {
	w := new(watcher)
	for range 6 {
		w.peers = append(w.peers, new(Peer))
	}
	w.calm(5)
	return w
}

// call has some peers answer after so long, and say that their own calls take theirs. The rest are silent.
func (w *watcher) call(peers []*Peer, took, theirs time.Duration) {
	for _, p := range w.peers {
		w.Asked(p)
	}
	for range took / Tick {
		w.Note(w.now+1, 0, w.peers)
	}
	for _, p := range peers {
		w.Answered(p, took, Pace{Delay: theirs})
	}
	w.Note(w.now+1, 0, w.peers)
}

func (w *watcher) calm(ticks int) {
	for range ticks {
		w.call(w.peers, time.Millisecond, time.Millisecond)
	}
}

func (w *watcher) lag() {
	w.call(w.peers, 2400*time.Millisecond, 40*time.Millisecond)
	w.call(w.peers, 300*time.Millisecond, 300*time.Millisecond)
}

func TestOnlyANodeThatLagsAloneIsSlow(t *testing.T) {
	for name, c := range map[string]struct {
		story func(*watcher)
		want  Cause
	}{
		"its link is full": {(*watcher).lag, Lagging},
		"every link fills at once": {func(w *watcher) {
			w.call(w.peers, 2400*time.Millisecond, 40*time.Millisecond) // which was true when they said it
			w.call(w.peers, time.Second, 2*time.Second)
		}, None},
		"it is far from the others": {func(w *watcher) {
			for range 20 {
				w.call(w.peers, 400*time.Millisecond, time.Millisecond)
			}
		}, None},
		"its process was paused": {func(w *watcher) {
			for _, took := range []time.Duration{time.Minute, time.Millisecond} {
				for _, p := range w.peers {
					w.Asked(p)
					w.Answered(p, took, Pace{})
				}
				w.Note(w.now+1, took, w.peers)
			}
		}, None},
		"it was cut off": {func(w *watcher) {
			w.call(nil, 5*time.Second, 0)
			w.calm(5)
		}, None},
		"it hears one peer, slowly": {func(w *watcher) {
			for range 5 {
				w.call(w.peers[:1], 2*time.Second, time.Millisecond)
			}
		}, None},
		"it still has the homes of a site that has come back": {func(w *watcher) {
			for range heardTicks {
				w.call(w.peers[:3], time.Millisecond, time.Millisecond)
			}
			w.calm(100)
			w.lag()
		}, None},
		"it lags while a site is lost": {func(w *watcher) {
			for range heardTicks {
				w.call(w.peers[:3], time.Millisecond, time.Millisecond)
			}
			w.call(w.peers[:3], 2400*time.Millisecond, 40*time.Millisecond)
			w.call(w.peers[:3], 300*time.Millisecond, 300*time.Millisecond)
		}, Lagging},
		"it waits for a processor": {func(w *watcher) {
			for range 2 * StarvedTicks {
				w.Note(w.now+1, 50*time.Millisecond, w.peers)
				for _, p := range w.peers {
					w.Answered(p, time.Millisecond, Pace{Strain: time.Millisecond})
				}
			}
		}, Starved},
	} {
		w := newWatcher()
		if c.story(w); w.Pace().Slow != c.want {
			t.Errorf("if %s, the verdict is %q, want %q", name, w.Pace().Slow, c.want)
		}
	}
}

func TestANodeThatIsSlowAgainIsPassedOverForLonger(t *testing.T) {
	w := newWatcher()
	for _, c := range []struct{ after, minutes int }{{0, 1}, {100, 4}, {100, 16}, {100, 16}, {2 * longestHold, 1}} {
		w.calm(c.after)
		w.lag()
		held := time.Duration(0)
		for ; w.Pace().Slow != None; held += Tick {
			w.calm(1)
		}
		if held.Round(time.Second) != time.Duration(c.minutes)*time.Minute {
			t.Errorf("it was passed over for %v, want %d minutes", held, c.minutes)
		}
	}
}

func TestAPaceSurvivesItsEncoding(t *testing.T) {
	want := Pace{Delay: 3 * time.Second, Strain: Tick, Slow: Starved}
	r := wire.NewReader(want.Append(nil))
	if got := ReadPace(&r); got != want || r.End() != nil {
		t.Errorf("got %+v: %v", got, r.End())
	}
}
