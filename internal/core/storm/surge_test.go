package storm

import (
	"testing"
	"time"

	"prearm/protocol/unit"
)

func TestStragglersKeepNoStormGoing(t *testing.T) {
	var surge Surge
	node, now := even(50_000, 4, 0), unit.Instant(time.Hour)
	arrive := func(requests int, gap time.Duration) (inStorm bool) {
		for range requests {
			now = now.Add(gap)
			surge.Add(&node, now)
		}
		return now < surge.Until
	}
	if !arrive(1000, 10*time.Microsecond) {
		t.Error("a fiftieth of the homes began no storm")
	}
	if !arrive(100, 10*time.Millisecond) {
		t.Error("the storm ended before its acknowledgements were in")
	}
	if arrive(300, 10*time.Millisecond) {
		t.Error("a hundred homes a second kept it going")
	}
	if node = even(50, 4, 0); !arrive(1, time.Minute) {
		t.Error("one home of fifty began no storm")
	}
}
