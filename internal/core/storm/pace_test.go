package storm

import (
	"testing"
	"time"

	"prearm/protocol/unit"
)

// The machines are those of journal/six-million.md.
func TestOnlyALongStormIsSpreadForLongerThanItsReportsNeed(t *testing.T) {
	for name, c := range map[string]struct {
		homes       float64
		machine     Machine
		least, most time.Duration
	}{
		"a pilot":                      {200, Machine{}, 0, 0},
		"240,000 homes on five cores":  {48_000, Machine{Packets: 200_000, Cores: 1}, 0, 0},
		"a million on seven nodes":     {143_000, Machine{Packets: 200_000, Cores: 4}, 715 * time.Millisecond, 1100 * time.Millisecond},
		"that million on four of them": {250_000, Machine{Packets: 250_000, Cores: 4}, time.Second, 1500 * time.Millisecond},
		"six million on 15":            {400_000, Machine{Packets: 250_000, Cores: 8}, 10 * time.Second, maxSpread},
		"a wild measurement":           {400_000, Machine{Packets: 1000, Cores: 8}, 0, maxSpread},
	} {
		if got := (Node{Machine: c.machine, Homes: c.homes, Mean: c.homes}).Pace().Spread; got < c.least || got > c.most {
			t.Errorf("%s: the spread is %v, want %v to %v", name, got, c.least, c.most)
		}
	}
}

func TestASlowNodeNamesThePaceOfTheOthers(t *testing.T) {
	slow := even(143_000, 4, 50_000)
	if own := slow.OwnPace(); own.Spread != maxSpread {
		t.Fatalf("its own pace is %+v", own)
	}
	slow.Usual = even(143_000, 4, 200_000).OwnPace()
	if got := slow.Pace(); got.Spread > longestWave || slow.ResendDelay(0) != slow.Usual.Resend {
		t.Errorf("it names %+v, and the others %+v", got, slow.Usual)
	}
}

func TestHomesWaitAsLongAsTheLastStormsReportsTook(t *testing.T) {
	n := even(100_000, 4, 300_000)
	first := n.ResendDelay(0)
	var p Progress
	for storm, c := range []struct {
		what       string
		reporting  int
		took, want time.Duration
	}{
		{"a dip that few homes saw", 50_000, 4 * time.Second, first},
		{"a storm that was slower than calm foretold", 100_000, 4 * time.Second, 4*time.Second - resendLead},
		{"a quicker one", 100_000, time.Second, first},
		{"an outage", 100_000, 40 * time.Second, mostDoubt * first},
	} {
		play(&p, n, c.reporting, c.took, unit.Instant(time.Duration(1+storm)*time.Minute))
		if n.PerReport = p.PerReport(); (n.ResendDelay(0) - c.want).Abs() > c.want/100 {
			t.Errorf("after %s homes wait %v, want %v", c.what, n.ResendDelay(0), c.want)
		}
	}
	if got := n.WithinLease(n.ResendDelay(0), 12*time.Second); got != first {
		t.Errorf("under a short lease they wait %v, want %v", got, first)
	}
}

func TestResendsAreNotTimed(t *testing.T) {
	n, now := even(1000, 1, 0), unit.Instant(time.Minute)
	var p Progress
	p.Queued(&n, now)
	p.Answered(&n, Answers{Reports: 500, Unrepeated: 500}, now.Add(100*time.Millisecond))
	if p.Answered(&n, Answers{Reports: 500}, now.Add(time.Second)); p.PerReport() != 0 {
		t.Errorf("homes that had waited for their timers made a report seem to take %v", p.PerReport())
	}
}
