package prequalify

import (
	"errors"
	"fmt"
	"time"

	"prearm/api"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

const (
	// mostAbsentPercent of the region's share may be with homes that did not play a test through. A large fleet always has a few.
	mostAbsentPercent = 2
	// endMargin allows for a home's filter, and for its clock's being corrected during a test.
	endMargin = 2 * time.Second
)

// Either of these says that a test must be played again.
var (
	ErrYielded  = errors.New("it gave way to a real dip")
	errCutShort = errors.New("it was cut short, as by a real dip or a restart")
)

// shares are what each home had armed just before a test.
type shares map[checkin.DeviceID]unit.Watts

// A turnout sums homes' shares by how far they followed a test's signal. What they delivered has no part in it: that is for the score.
type turnout struct {
	played, yielded, cutShort, tooLarge, unreported unit.Watts
	// largest is the largest share that was reported.
	largest unit.Watts
}

// countTurnout counts the homes that held a share before a test, or during it. One that played it through has reported up to the time end.
func countTurnout(held shares, parts []api.TestPart, share, mostWatts unit.Watts, end time.Duration) (t turnout) {
	for _, w := range held {
		t.unreported += w
	}
	for _, part := range parts {
		t.unreported -= held[part.Device]
		t.largest = max(t.largest, part.Share)
		switch w := max(held[part.Device], part.Share); {
		case part.Yielded:
			t.yielded += w
		case part.Share > mostWatts:
			t.tooLarge += w
		case part.Until.Duration() < end-endMargin:
			t.cutShort += w
		default:
			t.played += w
		}
	}
	t.unreported += max(share-t.played-t.absent(), 0) // a shard with a new leader may have listed too few
	return t
}

func (t turnout) absent() unit.Watts { return t.yielded + t.cutShort + t.tooLarge + t.unreported }

// check returns the chief reason why the log is not that of the whole test, if it is not.
func (t turnout) check(share unit.Watts) error {
	if t.absent() <= share.Percent(mostAbsentPercent) {
		return nil
	}
	chief := max(t.yielded, t.cutShort, t.tooLarge, t.unreported)
	homes := fmt.Sprintf("homes with %g MW of a share of %g MW", chief.MW(), share.MW())
	switch chief {
	case t.yielded:
		return fmt.Errorf("%w, in %s", ErrYielded, homes)
	case t.cutShort:
		return fmt.Errorf("%w, in %s", errCutShort, homes)
	case t.tooLarge:
		return shareTooLarge(t.largest)
	default:
		return fmt.Errorf("%s have not reported it: see that they can be reached, that their firmware plays tests, and that no other fleet is testing their batteries", homes)
	}
}

func shareTooLarge(share unit.Watts) error {
	return fmt.Errorf("a home has a share of %g kW, with which it may not answer: raise --most-kw", float64(share)/1000)
}

// lastActive returns the last time at which a signal surely keeps a home activated. Homes report nothing of what follows.
func lastActive(signal warrant.Signal, rules plan.Rules) (last time.Duration) {
	active := false
	for t := time.Duration(0); t <= signal.Length(); t += api.TestStep {
		f := signal.At(t)
		if active = f < rules.Trigger() || active && f <= rules.Release(); active {
			last = t
		}
	}
	return last
}
