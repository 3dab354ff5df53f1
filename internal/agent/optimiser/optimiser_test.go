package optimiser

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"prearm/protocol/unit"
)

// noon is 12:00 UTC on the day before Europe's clocks go back.
var noon = unit.FromTime(time.Date(2027, 10, 30, 12, 0, 0, 0, time.UTC))

// A shelf is a desk, and its disk.
type shelf struct {
	*Desk
	saved  Message
	writes int
	fault  error
}

func (s *shelf) restart() *shelf {
	s.Desk = NewDesk(s.saved, func(m Message) error {
		if s.fault == nil {
			s.saved, s.writes = m, s.writes+1
		}
		return s.fault
	})
	return s
}

func (s *shelf) send(text string, now unit.UTC) error {
	m, err := Decode([]byte(text))
	if err != nil {
		return err
	}
	return s.Take(m, now)
}

func (s *shelf) want(t *testing.T, now unit.UTC, want unit.Watts) {
	t.Helper()
	if got, wishes := s.Schedule(now).At(now); got != want || wishes != (want != 0) {
		t.Errorf("at %v it wishes %d W (%v), want %d", now, got, wishes, want)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func oneStep(issued unit.UTC, lasts time.Duration, draw int) string {
	return fmt.Sprintf(`{"issued": %q, "expires": %q, "steps": [{"draw_w": %d}]}`, issued, issued.Add(lasts), draw)
}

func TestABadMessageIsNamedAndChangesNothing(t *testing.T) {
	s := new(shelf).restart()
	must(t, s.send(oneStep(noon, time.Hour, 500), noon))
	const expires = `{"expires": "2027-10-30T18:00:00Z", `
	for text, want := range map[string]string{
		``:                                       "it is empty",
		`[]`:                                     "it cannot be a JSON array",
		`null`:                                   "has no expires",
		`{"steps": [{"draw_w": 1}]}`:             "has no expires",
		`{"cancel": true} {}`:                    "something follows it",
		expires + `"cancel": true}`:              "both cancel and a schedule",
		expires + `"steps": []}`:                 "no steps",
		expires + `"steps": [{"watts": 1}]}`:     `unknown field "watts"`,
		expires + `"steps": [{"draw_w": "1"}]}`:  "draw_w cannot be a JSON string",
		expires + `"steps": [{"draw_w": null}]}`: "step 1: give either draw_w",
		expires + `"steps": [{"draw_w": 1, "auto": true}]}`:                  "step 1: give either draw_w",
		expires + `"steps": [{"draw_w": NaN}]}`:                              "cannot be read",
		expires + `"steps": [{"draw_w": 1e30}]}`:                             "no home battery's",
		expires + `"steps": [{"draw_w": 1}, {"draw_w": 2}]}`:                 "step 2 has no from",
		expires + `"steps": [{"from": "2027-10-30T13:00:00", "draw_w": 1}]}`: "with its offset",
		strings.Repeat(" ", MaxBytes+1):                                      "over 512 KiB",
		oneStep(noon, 0, 1):                                                  "expired at",
		oneStep(noon.Add(-time.Second), time.Hour, 1):                        "stale",
		oneStep(noon.Add(time.Hour), time.Hour, 1):                           "check both clocks",
	} {
		if err := s.send(text, noon); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.80s: got %v, want %q", text, err, want)
		}
		s.want(t, noon, 500)
	}
}

func TestAScheduleSpansAChangeOfTheClocks(t *testing.T) {
	s := new(shelf).restart()
	must(t, s.send("\ufeff"+`{"expires": "2027-10-31 03:00:00+01:00", "steps": [
		{"from": "2027-10-31T02:00:00+02:00", "draw_w": 1}, {"from": "2027-10-31T02:00+01:00", "draw_w": 2.0}]}`+"\r\n", noon))
	s.restart()
	for hour, want := range []unit.Watts{0, 1, 2, 0} {
		s.want(t, noon.Add(time.Duration(11+hour)*time.Hour), want)
	}
}

func TestAFirstStepWithNoStartMayAlreadyBeOver(t *testing.T) {
	text := fmt.Sprintf(`{"expires": "2027-10-30T18:00:00Z", "steps": [{"draw_w": 1}, {"from": %q, "draw_w": 2}]}`, noon.Time().Format(time.RFC3339))
	for late, want := range map[time.Duration]unit.Watts{-time.Second: 1, 0: 2, time.Minute: 2} {
		s, now := new(shelf).restart(), noon.Add(late)
		must(t, s.send(text, now))
		s.want(t, now, want)
		s.restart().want(t, noon.Add(time.Hour), 2)
	}
}

func TestAClockThatHasGoneBackFollowsNoScheduleAndBlocksNone(t *testing.T) {
	s, earlier := new(shelf).restart(), noon.Add(-3*time.Hour)
	must(t, s.send(`{"expires": "2027-10-30T18:00:00Z", "steps": [{"from": "2027-10-30T00:00:00Z", "draw_w": 1}]}`, noon))
	s.want(t, earlier, 0)
	s.want(t, noon, 1)
	must(t, s.send(oneStep(earlier, time.Hour, 2), earlier))
	s.want(t, earlier, 2)
}

func TestARestartBringsNoOldScheduleBack(t *testing.T) {
	s, long := new(shelf).restart(), oneStep(noon, time.Hour, 1)
	for range 3 {
		must(t, s.send(long, noon))
	}
	s.restart().want(t, noon, 1)
	for i := range 100 {
		now := noon.Add(time.Duration(i+1) * time.Second)
		must(t, s.send(oneStep(now, time.Minute, 2), now))
	}
	now := noon.Add(100 * time.Second)
	s.want(t, now, 2)
	s.restart().want(t, now, 0)
	if err := s.send(long, now); !errors.Is(err, ErrStale) || s.writes != 2 {
		t.Errorf("after %d writes, the first got %v", s.writes, err)
	}
	s.fault = errors.New("the disk is full")
	if err := s.send(oneStep(now, time.Hour, 3), now); !errors.Is(err, ErrUnsaved) {
		t.Errorf("got %v", err)
	}
	s.want(t, now, 3)
}

// R4001. A link takes its messages one after another.
func TestADiskThatHangsHoldsUpNoLaterMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, mended, began := new(shelf), make(chan struct{}), time.Now()
		s.Desk = NewDesk(s.saved, func(m Message) error {
			<-mended
			s.saved, s.writes = m, s.writes+1
			return nil
		})
		for draw := 1; draw <= 100; draw++ {
			if err := s.send(oneStep(noon, time.Hour, draw), noon); !errors.Is(err, ErrUnsaved) {
				t.Fatalf("got %v", err)
			}
			s.want(t, noon, unit.Watts(draw))
		}
		if took := time.Since(began); took > 2*diskPatience {
			t.Errorf("they took %v", took)
		}
		close(mended)
		synctest.Wait()
		if s.restart().want(t, noon, 100); s.writes != 2 {
			t.Errorf("the mended disk was written %d times", s.writes)
		}
	})
}

func BenchmarkTakeTheLongest(b *testing.B) {
	var steps []string
	for i := range 2880 {
		steps = append(steps, fmt.Sprintf(`{"from": %q, "draw_w": %d}`, noon.Add(time.Duration(i)*time.Minute), i))
	}
	s, text := new(shelf).restart(), fmt.Sprintf(`{"expires": %q, "steps": [%s]}`, noon.Add(48*time.Hour), strings.Join(steps, ","))
	for b.Loop() {
		if err := s.send(text, noon); err != nil {
			b.Fatal(err)
		}
	}
}
