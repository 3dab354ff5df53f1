package refmeter

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"prearm/api"
	"prearm/internal/core/settlement"
	"prearm/internal/sys/depth"
	"prearm/protocol/unit"
)

// besideASpare has a meter keep a dip of 10 s in an outage, and start again only once a spare has posted a later time.
func besideASpare(t *testing.T, spareAhead time.Duration) (books *settlement.Meter, state string) {
	books, state = new(settlement.Meter), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(48 * time.Hour)
		zero, right := time.Now(), stepAt(0, 0, 0)
		m := meterOf(t, books, state, zero, right, 30*time.Second)
		cutOff(m, zero.Add(20*time.Second))
		runUntil(t, m, zero.Add(time.Minute))
		measure(t, books, t.TempDir(), zero, 80*time.Second, stepAt(0, 0, spareAhead))
		measure(t, books, state, zero, 2*time.Minute, right)
	})
	return books, state
}

// beforeTwoOutages has a dip of 10 s in a boot that reaches no node. A spare posts, and falls silent, before the next boot.
func beforeTwoOutages(t *testing.T, on machine) (books *settlement.Meter, state string) {
	books, state = new(settlement.Meter), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(48 * time.Hour)
		zero, right := time.Now(), stepAt(0, 0, 0)
		measure(t, books, state, zero, 20*time.Second, right)
		m := meterOf(t, books, state, zero, right, 30*time.Second)
		cutOff(m, zero)
		runUntil(t, on(m), zero.Add(time.Minute))
		measure(t, books, t.TempDir(), zero, 80*time.Second, right)
		time.Sleep(time.Minute)
		measure(t, books, t.TempDir(), zero, 160*time.Second, right)
		runUntil(t, on(meterOf(t, books, state, zero, right)), zero.Add(3*time.Minute))
	})
	return books, state
}

func TestARefusedDipIsKeptAsARecordingToImport(t *testing.T) {
	books, state := beforeTwoOutages(t, restarts)
	files, _ := filepath.Glob(filepath.Join(state, "refused", "*.csv"))
	if len(files) != 1 {
		t.Fatalf("the recordings are %v", files)
	}
	text, _ := os.ReadFile(files[0])
	var recording settlement.Trace
	for _, line := range strings.Fields(string(text))[1:] {
		date, frequency, _ := strings.Cut(line, ",")
		at, _ := time.Parse(time.RFC3339, date)
		hz, _ := strconv.ParseFloat(frequency, 64)
		recording = append(recording, settlement.Sample{At: unit.FromTime(at), Frequency: unit.FromHz(hz)})
	}
	books.Add(recording)
	if e := books.Events; len(e) != 1 || !e[0].Over || (e[0].End.Sub(e[0].Crossing)-10*time.Second).Abs() > time.Second/5 {
		t.Errorf("once it is imported, the events are %+v", e)
	}
}

// Promise 10.
func TestADipThatWasKeptInAnOutageIsAnEventThoughASpareMeterHasPostedSince(t *testing.T) {
	books, state := besideASpare(t, 0)
	if e := books.Events; len(e) != 1 || !e[0].Over || (e[0].End.Sub(e[0].Crossing)-10*time.Second).Abs() > time.Second/5 {
		t.Errorf("the events are %+v", e)
	}
	if _, err := os.Stat(filepath.Join(state, "refused")); err == nil {
		t.Error("the dip was set aside too")
	}
}

// Promise 10.
func TestADipThatWasKeptInAnOutageIsAnEventThoughTheSparesClockDiffers(t *testing.T) {
	if books, _ := besideASpare(t, 2*time.Second); len(books.Events) != 1 {
		t.Error("the dip is no event")
	}
}

// The first meter is cut off from 20 s, and sees a dip at 30 s. A spare posts before it can.
func TestADipThatAMeterKeptIsAnEventThoughASpareHasPostedSince(t *testing.T) {
	const s = time.Second
	for _, rebooted := range []bool{false, true} {
		for _, spareStarts := range []time.Duration{35 * s, 42 * s, 48 * s, 100 * s} {
			for _, ahead := range []time.Duration{-s / 5, 0, s / 5} {
				synctest.Test(t, func(t *testing.T) {
					var books settlement.Meter
					time.Sleep(48 * time.Hour)
					zero, state, right := time.Now(), t.TempDir(), stepAt(0, 0, 0)
					var first sync.WaitGroup
					first.Go(func() {
						if rebooted {
							measure(t, &books, state, zero, 20*s, right)
						}
						m := meterOf(t, &books, state, zero, right, 30*s)
						cutOff(m, zero.Add(20*s-time.Millisecond))
						runUntil(t, m, zero.Add(47*s))
					})
					time.Sleep(spareStarts)
					measure(t, &books, t.TempDir(), zero, 120*s, stepAt(0, 0, ahead), 30*s)
					first.Wait()
					measure(t, &books, state, zero, 180*s, right, 150*s)
					if len(books.Events) != 2 || slices.ContainsFunc(books.Events, func(e settlement.Event) bool { return !e.Over || (e.End.Sub(e.Crossing)-10*s).Abs() > s/2 }) {
						t.Errorf("rebooted %v, with a spare from %v that is %v ahead: two dips of 10 s make the events %+v", rebooted, spareStarts, ahead, books.Events)
					}
				})
			}
		}
	}
}

// cutOffBesideASpare has a meter run on through a cut from 15 s to 2 min, and lose the first answer after that.
// There are dips of 10 s at the given time and at 150 s. A spare, whose clock is ahead, posts from its start to 100 s.
func cutOffBesideASpare(t *testing.T, dip, spareStarts, ahead time.Duration) (events []settlement.Event) {
	const s = time.Second
	synctest.Test(t, func(t *testing.T) {
		var books settlement.Meter
		time.Sleep(48 * time.Hour)
		zero := time.Now()
		m := meterOf(t, &books, t.TempDir(), zero, stepAt(0, 0, 0), dip, 150*s)
		post, readClocks, lost := m.Post, m.ReadClocks, false
		cut := func() bool { return time.Since(zero) > 15*s && time.Since(zero) < 120*s }
		m.Post = func(ctx context.Context, trace api.Trace) error {
			if cut() {
				return errUnreachable
			}
			if err := post(ctx, trace); err != nil || lost || time.Since(zero) < 120*s {
				return err
			}
			lost = true
			return errUnreachable
		}
		m.ReadClocks = func(ctx context.Context, now func() time.Time) []api.Trip {
			if cut() {
				return nil
			}
			return readClocks(ctx, now)
		}
		var first sync.WaitGroup
		first.Go(func() { runUntil(t, m, zero.Add(4*time.Minute)) })
		time.Sleep(spareStarts)
		measure(t, &books, t.TempDir(), zero, 100*s, stepAt(0, 0, ahead), dip)
		first.Wait()
		events = books.Events
	})
	return events
}

func twoDipsOfTenSeconds(events []settlement.Event) bool {
	return len(events) == 2 && !slices.ContainsFunc(events, func(e settlement.Event) bool {
		return !e.Over || (e.End.Sub(e.Crossing)-10*time.Second).Abs() > time.Second/2
	})
}

func TestAMeterGoesOnThoughTheAnswerToADipThatASparePostedIsLost(t *testing.T) {
	if events := cutOffBesideASpare(t, 50*time.Second, 40*time.Second, 0); !twoDipsOfTenSeconds(events) {
		t.Errorf("the events are %+v", events)
	}
}

func TestAKeptDipInWhichASpareBeganHasItsLengthWhateverTheSparesClock(t *testing.T) {
	const s = time.Second
	for _, ahead := range []time.Duration{-20 * s, -3 * s, s, 3 * s, 15 * s} {
		if events := cutOffBesideASpare(t, 50*s, 55*s, ahead); !twoDipsOfTenSeconds(events) {
			t.Errorf("with a spare that is %v ahead, the events are %+v", ahead, events)
		}
	}
}

// The dip begins a second after the cut. The slow spare steps its clock to get the dip past the end of the trace.
func TestAKeptDipJustAfterTheCutHasItsLengthAndHoldsBackNoLaterOne(t *testing.T) {
	const s = time.Second
	for _, ahead := range []time.Duration{-8 * s, 3 * s, 20 * s} {
		if events := cutOffBesideASpare(t, 16*s, 19*s, ahead); !twoDipsOfTenSeconds(events) {
			t.Errorf("with a spare that is %v ahead, the events are %+v", ahead, events)
		}
	}
}

// Promise 10. By the spare's clock the dip began before the cut, so it cannot be moved there.
func TestAKeptDipThatASlowSpareLeftLittleRoomForHasItsLength(t *testing.T) {
	const s = time.Second
	if events := cutOffBesideASpare(t, 16*s, 24*s, -3*s); !twoDipsOfTenSeconds(events) {
		t.Errorf("the events are %+v", events)
	}
}

// Promise 10. By either meter's clock, the first dip is at times that the other has posted.
func TestAKeptDipThatASlowSpareLeftNoRoomForHoldsBackNoLaterOne(t *testing.T) {
	if events := cutOffBesideASpare(t, 30*time.Second, 50*time.Second, -20*time.Second); len(events) == 0 {
		t.Error("the later dip is no event")
	}
}

// The cut comes before the dip or in it, and the spare begins in it or after it.
func TestAKeptDipTakesThePlaceOfCalmThatASlowSpareLeftInItsWay(t *testing.T) {
	const s = time.Second
	for _, c := range []struct{ dip, spareStarts, ahead time.Duration }{
		{30 * s, 50 * s, -20 * s},
		{16 * s, 32 * s, -20 * s},
		{10 * s, 26 * s, -8 * s},
		{18 * s, 26 * s, -8 * s},
	} {
		if events := cutOffBesideASpare(t, c.dip, c.spareStarts, c.ahead); !twoDipsOfTenSeconds(events) {
			t.Errorf("with %+v the events are %+v", c, events)
		}
	}
}

// The cluster refuses whatever has the first dip in it.
func TestADipThatStaysRefusedIsSetAsideAndHoldsBackNoLaterOne(t *testing.T) {
	const s = time.Second
	synctest.Test(t, func(t *testing.T) {
		var books settlement.Meter
		time.Sleep(48 * time.Hour)
		zero, state := time.Now(), t.TempDir()
		m := meterOf(t, &books, state, zero, stepAt(0, 0, 0), 30*s, 70*s, 150*s)
		post := m.Post
		m.Post = func(ctx context.Context, trace api.Trace) error {
			if slices.ContainsFunc(trace.Samples, func(x api.Sample) bool { return x.Hz < 49.8 && x.Time.Sub(zero) < 50*s }) {
				return &api.Problem{Status: http.StatusConflict}
			}
			return post(ctx, trace)
		}
		runUntil(t, m, zero.Add(3*time.Minute))
		if files, _ := filepath.Glob(filepath.Join(state, "refused", "*.csv")); len(files) != 1 || !twoDipsOfTenSeconds(books.Events) {
			t.Errorf("the recordings are %v, and the events %+v", files, books.Events)
		}
	})
}

// Promise 10. By the spare's own clock, all that it saw of the dip is at times from before the cut.
func TestAKeptDipInWhichAVerySlowSpareBeganHasItsLength(t *testing.T) {
	const s = time.Second
	if events := cutOffBesideASpare(t, 16*s, 24*s, -20*s); !twoDipsOfTenSeconds(events) {
		t.Errorf("the events are %+v", events)
	}
}

// dipsInACut returns the lengths of the events, to the second, when a meter is cut off from 15 to 120 s and its last answers before that are lost.
// A spare runs meanwhile, and there is one more dip afterwards.
func dipsInACut(t *testing.T, spareStarts, spareEnds time.Duration, ahead func(time.Duration) time.Duration, dips ...time.Duration) (lengths []time.Duration) {
	const s = time.Second
	synctest.Test(t, func(t *testing.T) {
		var books settlement.Meter
		time.Sleep(48 * time.Hour)
		zero := time.Now()
		m := meterOf(t, &books, t.TempDir(), zero, stepAt(0, 0, 0), append(slices.Clone(dips), 170*s)...)
		post, readClocks := m.Post, m.ReadClocks
		cutSince := func(from time.Duration) bool { return time.Since(zero) > from && time.Since(zero) < 120*s }
		m.Post = func(ctx context.Context, trace api.Trace) error {
			if cutSince(15 * s) {
				return errUnreachable
			}
			if err := post(ctx, trace); !cutSince(12 * s) {
				return err
			}
			return errUnreachable
		}
		m.ReadClocks = func(ctx context.Context, now func() time.Time) []api.Trip {
			if cutSince(15 * s) {
				return nil
			}
			return readClocks(ctx, now)
		}
		var first sync.WaitGroup
		first.Go(func() { runUntil(t, m, zero.Add(200*s)) })
		time.Sleep(spareStarts)
		measure(t, &books, t.TempDir(), zero, spareEnds, ahead, dips...)
		first.Wait()
		for _, e := range books.Events {
			lengths = append(lengths, e.End.Sub(e.Crossing).Round(s))
		}
	})
	return lengths
}

// Promise 10. The backlog begins in the calm before the dip, though the cluster has taken the dip's start.
func TestADipWhoseStartWasTakenWithNoAnswerIsOneEventBesideAFastSpare(t *testing.T) {
	const s = time.Second
	if lengths := dipsInACut(t, 26*s, 40*s, stepAt(0, 0, 20*s), 14*s); !slices.Equal(lengths, []time.Duration{10 * s, 10 * s}) {
		t.Errorf("the events last %v", lengths)
	}
}

// Promise 10. The spare is 3 s fast, and stops between two dips.
func TestTwoDipsInACutAreTwoEventsBesideAFastSpare(t *testing.T) {
	const s = time.Second
	if lengths := dipsInACut(t, 38*s, 52*s, stepAt(0, 0, 3*s), 40*s, 57*s); !slices.Equal(lengths, []time.Duration{10 * s, 10 * s, 10 * s}) {
		t.Errorf("the events last %v", lengths)
	}
}

// Promise 10. The spare's clock jumps half a minute ahead between two dips.
func TestEachDipInACutIsOneEventThoughTheSparesClockSteps(t *testing.T) {
	const s = time.Second
	if lengths := dipsInACut(t, 30*s, 110*s, stepAt(35*s, 0, 30*s), 22*s, 52*s); !slices.Equal(lengths, []time.Duration{10 * s, 10 * s, 10 * s}) {
		t.Errorf("the events last %v", lengths)
	}
}

var threeDipsOfTenSeconds = []time.Duration{10 * time.Second, 10 * time.Second, 10 * time.Second}

// Promise 10. The spare is 17 s slow, and runs for 5 s between two dips.
func TestADipPastTheEndOfABriefSlowSparesRunIsAnEvent(t *testing.T) {
	const s = time.Second
	if lengths := dipsInACut(t, 28*s, 33*s, stepAt(0, 0, -17*s), 16*s, 33*s); !slices.Equal(lengths, threeDipsOfTenSeconds) {
		t.Errorf("the events last %v", lengths)
	}
}

// Promise 10. The spare's clock steps in the first dip, or between the two.
func TestADipBeforeASparesClockStepsHasItsLength(t *testing.T) {
	const s = time.Second
	for _, step := range []time.Duration{48 * s, 55 * s} {
		if lengths := dipsInACut(t, 43*s, 110*s, stepAt(step, 0, 20*s), 40*s, 60*s); !slices.Equal(lengths, threeDipsOfTenSeconds) {
			t.Errorf("with a step at %v, the events last %v", step, lengths)
		}
	}
}

// Promise 10. The cut ends in the second dip, which the spare is posting by a clock that it has set back since the first.
func TestADipInWhichTheCutEndsIsOneEventThoughTheSparesClockHasStepped(t *testing.T) {
	const s = time.Second
	for _, back := range []time.Duration{3 * s, 40 * s} {
		if lengths := dipsInACut(t, 20*s, 125*s, stepAt(40*s, 0, -back), 22*s, 112*s); !slices.Equal(lengths, threeDipsOfTenSeconds) {
			t.Errorf("with a step of %v, the events last %v", back, lengths)
		}
	}
}

// Promise 10. The cut begins in the first dip. A slow spare dates the second too soon after that for the first to end.
func TestAKeptDipHasItsLengthThoughASlowSpareHasPutAnotherOnItsEnd(t *testing.T) {
	const s = time.Second
	if lengths := dipsInACut(t, 22*s, 110*s, stepAt(0, 0, -17*s), 10*s, 27*s); !slices.Equal(lengths, threeDipsOfTenSeconds) {
		t.Errorf("the events last %v", lengths)
	}
}

// Promise 10. The spare's own posts join the two, before the meter is back.
func TestTwoDipsAreTwoEventsThoughASpareSetsItsClockBackBetweenThem(t *testing.T) {
	const s = time.Second
	if lengths := dipsInACut(t, 22*s, 110*s, stepAt(27*s, 3*s, -14*s), 14*s, 31*s); !slices.Equal(lengths, threeDipsOfTenSeconds) {
		t.Errorf("the events last %v", lengths)
	}
}

// Promise 10. The spare sets its clock to 3 s slow, and its first post by that has no trips. So the trace takes that clock, soon after a dip in the hole.
func TestAKeptDipHasRoomBeforeASlowRunThatNothingConnected(t *testing.T) {
	const s = time.Second
	if lengths := dipsInACut(t, 61*s, 119*s, stepAt(67*s, time.Hour, -3*s), 45*s, 85*s); !slices.Equal(lengths, threeDipsOfTenSeconds) {
		t.Errorf("the events last %v", lengths)
	}
}

// tenSecondsEach returns the dips of 10 s that make up long ones. Those are given as their starts and ends in turn.
func tenSecondsEach(bounds ...time.Duration) (dips []time.Duration) {
	for long := range slices.Chunk(bounds, 2) {
		for at := long[0]; at < long[1]; at += 10 * time.Second {
			dips = append(dips, at)
		}
	}
	return dips
}

// Promise 10. The meter cannot post from 15 to 340 s, and keeps over batchSize samples of dips.
func TestLongKeptDipsHaveTheirLengthsBesideASpare(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		dips, want          []time.Duration
		starts, ends, ahead time.Duration
	}{
		"its clock is right": {tenSecondsEach(22*s, 222*s, 229*s, 289*s), []time.Duration{200 * s, 60 * s}, 232 * s, 237 * s, 0},
		"it is slow":         {tenSecondsEach(22*s, 322*s), []time.Duration{300 * s}, 315 * s, 334 * s, -3 * s},
		"it is fast":         {tenSecondsEach(22*s, 322*s), []time.Duration{300 * s}, 320 * s, 334 * s, 20 * s},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var books settlement.Meter
				time.Sleep(48 * time.Hour)
				zero := time.Now()
				m := meterOf(t, &books, t.TempDir(), zero, stepAt(0, 0, 0), c.dips...)
				post := m.Post
				m.Post = func(ctx context.Context, trace api.Trace) error {
					if at := time.Since(zero); at > 15*s && at < 340*s {
						return errUnreachable
					}
					return post(ctx, trace)
				}
				var first sync.WaitGroup
				first.Go(func() { runUntil(t, m, zero.Add(380*s)) })
				time.Sleep(c.starts)
				measure(t, &books, t.TempDir(), zero, c.ends, stepAt(0, 0, c.ahead), c.dips...)
				first.Wait()
				var lengths []time.Duration
				for _, e := range books.Events {
					lengths = append(lengths, e.End.Sub(e.Crossing).Round(s))
				}
				if !slices.Equal(lengths, c.want) {
					t.Errorf("the events last %v", lengths)
				}
			})
		})
	}
}

// Promise 10. As above, but the line takes no post of over batchSize samples in time, so the dip of 300 s goes in parts.
func TestAKeptDipThatIsPostedInPartsHasItsLengthBesideASpare(t *testing.T) {
	const s = time.Second
	synctest.Test(t, func(t *testing.T) {
		var books settlement.Meter
		time.Sleep(48 * time.Hour)
		zero, dips := time.Now(), tenSecondsEach(22*s, 322*s)
		m := meterOf(t, &books, t.TempDir(), zero, stepAt(0, 0, 0), dips...)
		post := m.Post
		m.Post = func(ctx context.Context, trace api.Trace) error {
			if at := time.Since(zero); at > 15*s && at < 340*s {
				return errUnreachable
			}
			if len(trace.Samples) > batchSize {
				time.Sleep(40 * s)
				return context.DeadlineExceeded
			}
			return post(ctx, trace)
		}
		var first sync.WaitGroup
		first.Go(func() { runUntil(t, m, zero.Add(600*s)) })
		time.Sleep(320 * s)
		measure(t, &books, t.TempDir(), zero, 334*s, stepAt(0, 0, 20*s), dips...)
		first.Wait()
		var lengths []time.Duration
		for _, e := range books.Events {
			lengths = append(lengths, e.End.Sub(e.Crossing).Round(s))
		}
		if !slices.Equal(lengths, []time.Duration{300 * s}) {
			t.Errorf("the events last %v", lengths)
		}
	})
}

// Promise 10. The dip begins at 22 s. The meter is cut off until 20 s after its end, and its line then takes posts of up to batchSize samples.
func TestAKeptDipInPartsHasItsLengthWhereverASpareRan(t *testing.T) {
	depth.SkipUnlessLong(t)
	const s = time.Second
	for name, c := range map[string]struct {
		length, starts, ends, ahead time.Duration
	}{
		"a slow spare has the times of the first part's end": {300 * s, 200 * s, 334 * s, -20 * s},
		"a spare stopped late in the first part":             {400 * s, 172 * s, 224 * s, s},
		"a fast spare began in the second of three parts":    {600 * s, 500 * s, 720 * s, 20 * s},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var books settlement.Meter
				time.Sleep(48 * time.Hour)
				zero, dips, back := time.Now(), tenSecondsEach(22*s, 22*s+c.length), 42*s+c.length
				m := meterOf(t, &books, t.TempDir(), zero, stepAt(0, 0, 0), dips...)
				post := m.Post
				m.Post = func(ctx context.Context, trace api.Trace) error {
					if at := time.Since(zero); at > 15*s && at < back {
						return errUnreachable
					}
					if len(trace.Samples) > batchSize {
						time.Sleep(40 * s)
						return context.DeadlineExceeded
					}
					return post(ctx, trace)
				}
				var first sync.WaitGroup
				first.Go(func() { runUntil(t, m, zero.Add(back+200*s)) })
				time.Sleep(c.starts)
				measure(t, &books, t.TempDir(), zero, c.ends, stepAt(0, 0, c.ahead), dips...)
				first.Wait()
				if e := books.Events; len(e) != 1 || e[0].End.Sub(e[0].Crossing).Round(s) != c.length {
					t.Errorf("the events are %+v", e)
				}
			})
		})
	}
}

func TestALongKeptDipIsPostedInPartsOnALineThatIsTooSlowForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		taken := 0
		m := &Meter{Post: func(_ context.Context, post api.Trace) error {
			if len(post.Samples) > batchSize {
				time.Sleep(40 * time.Second)
				return context.DeadlineExceeded
			}
			taken += len(post.Samples)
			return nil
		}}
		for at := range unit.UTC(3 * batchSize) {
			m.backlog.keep(sample{runID{boot: 1}, 50 * (at + 1), 49_600})
		}
		for range 3 {
			_ = m.post(t.Context())
		}
		if taken != 3*batchSize {
			t.Errorf("%d samples were taken", taken)
		}
	})
}
