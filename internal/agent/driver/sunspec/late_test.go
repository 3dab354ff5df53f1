package sunspec

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/agent/driver"
	"prearm/internal/agent/driver/modbus"
	"prearm/internal/agent/driver/setpoint"
	"prearm/protocol/unit"
)

// A laggard's registers show each write a while after it.
type laggard struct {
	clipper
	lag     time.Duration
	pending []pendingWrite
}

type pendingWrite struct {
	due     time.Time
	address uint16
	values  []uint16
}

func (l *laggard) Write(address uint16, values ...uint16) error {
	l.pending = append(l.pending, pendingWrite{time.Now().Add(l.lag), address, slices.Clone(values)})
	return nil
}

func (l *laggard) Read(table modbus.Table, address, count uint16) ([]uint16, error) {
	for ; len(l.pending) > 0 && !time.Now().Before(l.pending[0].due); l.pending = l.pending[1:] {
		_ = l.clipper.Write(l.pending[0].address, l.pending[0].values...)
	}
	return l.clipper.Read(table, address, count)
}

// Promises 1, 5 and 7. On the droop line a noisy sensor near 49.8 Hz makes commands and hand-backs follow each other closely.
func TestAnInverterThatShowsWritesLateIsTakenOverOnlyByItsOwner(t *testing.T) {
	for _, lag := range []time.Duration{0, 100 * time.Millisecond, 300 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			link := &laggard{clipper: clipper{bank{registers: models(704, 65, 701, 153, 713, 7)}}, lag: lag}
			inverter, dice := &Inverter{link: link}, rand.New(rand.NewPCG(1, 2))
			step := func(draw unit.Watts, pause time.Duration) {
				var err error
				if draw != 0 {
					err = inverter.Hold(t.Context(), draw, 10*time.Second)
				} else if inverter.hold.Running() {
					err = inverter.Release(t.Context())
				}
				for range 2 {
					if s, unread := inverter.Read(t.Context()); err != nil || unread != nil || s.Replaced {
						t.Fatalf("with a lag of %v, a command of %d W gets %v, and it reads %+v, %v", lag, draw, err, s, unread)
					}
					time.Sleep(pause)
				}
			}
			for range 2000 {
				step(min(unit.Watts(-16*(dice.IntN(16)-6)), 0), 25*time.Millisecond)
			}
			step(-16, 0)
			step(0, 0)
			step(-16, 2*time.Second)
			link.control()[ctlWSetEna] = disabled
			if err := inverter.Hold(t.Context(), -16, 10*time.Second); !errors.Is(err, driver.ErrTakenOver) {
				t.Errorf("with a lag of %v, the owner's cancel gives %v", lag, err)
			}
		})
	}
}

// Promises 1 and 7.
func TestASetpointThatIsClippedAndShownLateIsOurs(t *testing.T) {
	for _, first := range []unit.Watts{-9000, -100} {
		synctest.Test(t, func(t *testing.T) {
			link := &laggard{clipper: clipper{bank{registers: models(704, 65, 701, 153, 713, 7)}}, lag: 200 * time.Millisecond}
			inverter := &Inverter{link: link}
			for _, draw := range []unit.Watts{first, -9000} {
				err := inverter.Hold(t.Context(), draw, 10*time.Second)
				for range 10 {
					if s, unread := inverter.Read(t.Context()); err != nil || unread != nil || s.Replaced {
						t.Fatalf("a command of %d W gets %v, and it reads %+v, %v", draw, err, s, unread)
					}
					time.Sleep(link.lag / 2)
				}
			}
			err := inverter.Release(t.Context())
			time.Sleep(link.lag)
			if s, _ := inverter.Read(t.Context()); err != nil || s.Held {
				t.Errorf("its release gets %v, and it reads %+v", err, s)
			}
		})
	}
}

// Promise 7.
func TestASetpointIsKnownByItsTimerAlone(t *testing.T) {
	for _, c := range []struct {
		lag          time.Duration
		watts, timer uint16
	}{{0, 500, 9}, {time.Millisecond, 0, 9}, {time.Millisecond, 1500, 9}, {time.Millisecond, 500, 8}} {
		synctest.Test(t, func(t *testing.T) {
			link := &laggard{clipper: clipper{bank{registers: models(704, 65, 701, 153, 713, 7)}}, lag: c.lag}
			inverter := &Inverter{link: link}
			if err := inverter.Hold(t.Context(), -1000, 10*time.Second); err != nil {
				t.Fatal(err)
			}
			for range 2 {
				_, _ = inverter.Read(t.Context())
				time.Sleep(c.lag)
			}
			link.control()[ctlWSet+1], link.control()[ctlWSetEnaRvrt+2] = c.watts, c.timer
			if s, _ := inverter.Read(t.Context()); s.Replaced != (c.timer != 9) {
				t.Errorf("with %+v it reads %+v", c, s)
			}
		})
	}
}

// Promise 7.
func TestASmallerCommandAtALateInverterIsNotWrittenOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &laggard{clipper: clipper{bank{registers: models(704, 65, 701, 153, 713, 7)}}, lag: 200 * time.Millisecond}
		inverter := &Inverter{link: link}
		if err := inverter.Hold(t.Context(), -3000, 10*time.Second); err != nil {
			t.Fatal(err)
		}
		for range 2 {
			_, _ = inverter.Read(t.Context())
			time.Sleep(link.lag)
		}
		anothersCommand(link.control())
		if err := inverter.Hold(t.Context(), -3000, 10*time.Second); !errors.Is(err, driver.ErrTakenOver) {
			t.Errorf("another's command was written over: %v", err)
		}
	})
}

// Promise 7. This inverter shows at once every write that reaches it.
func TestASmallerCommandIsNotWrittenOverAfterALostWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const beforeSetpoint, unbroken = 2, 1000
		link := &breaking{flaky{clipper: clipper{bank{registers: models(704, 65, 701, 153, 713, 7)}}}, unbroken}
		inverter := &Inverter{link: link}
		_, _ = inverter.Read(t.Context())
		link.left = beforeSetpoint
		if err := inverter.Hold(t.Context(), -3000, 10*time.Second); err == nil || link.control()[ctlWSetEna] == enabled {
			t.Fatal("the write was not lost")
		}
		link.left = unbroken
		if err := inverter.Hold(t.Context(), -3000, 10*time.Second); err != nil {
			t.Fatal(err)
		}
		_, _ = inverter.Read(t.Context())
		anothersCommand(link.control())
		if err := inverter.Hold(t.Context(), -3000, 10*time.Second); !errors.Is(err, driver.ErrTakenOver) {
			t.Errorf("another's command was written over: %v", err)
		}
	})
}

// Promise 7.
func TestAClippedSetpointIsReleasedThoughTheInverterTurnedLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &laggard{clipper: clipper{bank{registers: models(704, 65, 701, 153, 713, 7)}}}
		inverter := &Inverter{link: link}
		for _, draw := range []unit.Watts{-3000, -5000} {
			if err := inverter.Hold(t.Context(), draw, 10*time.Second); err != nil {
				t.Fatal(err)
			}
			_, _ = inverter.Read(t.Context())
			link.lag = 200 * time.Millisecond
			time.Sleep(link.lag)
		}
		err := inverter.Release(t.Context())
		time.Sleep(link.lag)
		if s, _ := inverter.Read(t.Context()); s.Held {
			t.Errorf("its release gets %v, and it is still held", err)
		}
	})
}

// A derating inverter is a laggard that clips setpoints further, and whose timer counts down.
type derating struct {
	laggard
	most    uint16
	started time.Time
}

func newDerating() *derating {
	return &derating{laggard: laggard{clipper: clipper{bank{registers: models(704, 65, 701, 153, 713, 7)}}}, most: 4000}
}

func (d *derating) Read(table modbus.Table, address, count uint16) ([]uint16, error) {
	r := d.control()
	for ; len(d.pending) > 0 && !time.Now().Before(d.pending[0].due); d.pending = d.pending[1:] {
		w := d.pending[0]
		if _ = d.clipper.Write(w.address, w.values...); w.address == 40002+ctlWSetEna {
			d.started, r[ctlWSet+1] = w.due, min(r[ctlWSet+1], d.most)
		}
	}
	timer := time.Duration(r[ctlWSetRvrtRem-1]) * time.Second
	r[ctlWSetRvrtRem+1] = uint16(max(timer-time.Since(d.started).Truncate(time.Second), 0) / time.Second)
	return d.clipper.Read(table, address, count)
}

// holdAndRead gives a command, and reads as the agent does for a while. It reports whether the setpoint stayed ours.
func holdAndRead(t *testing.T, inverter *Inverter, draw unit.Watts, while time.Duration) bool {
	ours := inverter.Hold(t.Context(), draw, 10*time.Second) == nil
	for end := time.Now().Add(while); ours && time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		s, err := inverter.Read(t.Context())
		ours = err == nil && !s.Replaced
	}
	return ours
}

func wantReleased(t *testing.T, inverter *Inverter) {
	t.Helper()
	err := inverter.Release(t.Context())
	time.Sleep(setpoint.MaxShowDelay)
	if s, _ := inverter.Read(t.Context()); s.Held {
		t.Errorf("its release gets %v, and it is still held", err)
	}
}

// Promises 1 and 7. The inverter turns late, and begins to clip, at any command of a static response or of one on a noisy line.
func TestAWriteThatIsShownLateIsOursHoweverItIsClipped(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for play := range 600 {
		synctest.Test(t, func(t *testing.T) {
			link := newDerating()
			inverter, turns := &Inverter{link: link}, dice.IntN(6)
			for command := range 12 {
				if command == turns {
					link.lag, link.most = time.Duration(1+dice.IntN(10))*100*time.Millisecond, uint16(dice.IntN(4)*1000)
				}
				draw, while := unit.Watts(-3500), 3*time.Second
				if play%2 == 1 {
					draw, while = unit.Watts(-2980-10*dice.IntN(5)), time.Duration(1+dice.IntN(6))*50*time.Millisecond
				}
				if !holdAndRead(t, inverter, draw, while) {
					t.Fatalf("in play %d, with a lag of %v and at most %d W, command %d is taken for another's", play, link.lag, link.most, command)
				}
			}
			wantReleased(t, inverter)
		})
	}
}

// Promise 7. This inverter shows every write at once, clipped or not.
func TestASmallerCommandJustAfterARenewalIsNotWrittenOver(t *testing.T) {
	for _, draw := range []unit.Watts{-3000, -5000} {
		synctest.Test(t, func(t *testing.T) {
			link := newDerating()
			inverter := &Inverter{link: link}
			if !holdAndRead(t, inverter, draw, 3*time.Second) || !holdAndRead(t, inverter, draw, 0) {
				t.Fatal("our own command is taken for another's")
			}
			_, _ = link.Read(modbus.Holding, 40000, 1) // its writes land only as it is read
			if anothersCommand(link.control()); holdAndRead(t, inverter, draw, 0) {
				t.Errorf("after a renewal of %d W, another's command was written over", draw)
			}
		})
	}
}

// Promise 7.
func TestASetpointThatTheInverterLowersAfterShowingItIsReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newDerating()
		inverter := &Inverter{link: link}
		if !holdAndRead(t, inverter, -3000, 3*time.Second) || !holdAndRead(t, inverter, -3000, 0) {
			t.Fatal("our own command is taken for another's")
		}
		link.control()[ctlWSet+1] = 1000
		wantReleased(t, inverter)
	})
}
