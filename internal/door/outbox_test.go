package door

import (
	"testing"

	"prearm/internal/checkin"
)

func TestAcknowledgementsAreAnsweredBeforeReportsAndCopies(t *testing.T) {
	o := newOutbox()
	o.put([]answered{{caller: &caller{number: 1, reporting: true}}}, 0)
	o.put([]answered{
		{caller: &caller{number: 2, ackOnly: true}, repeated: true},
		{caller: &caller{number: 3, ackOnly: true}},
	}, 0)
	for _, want := range [][]checkin.Number{{3}, {1, 2}} {
		got := o.await(t.Context()).take(0, 0)
		if len(got) != len(want) || got[0].number != want[0] || got[len(got)-1].number != want[len(want)-1] {
			t.Errorf("took %d replies, the first to request %d; want those to %v", len(got), got[0].number, want)
		}
	}
}

func TestAFullOutboxReleasesAWaitingPost(t *testing.T) {
	o, web := newOutbox(), make(chan []byte, 1)
	dropped := o.put([]answered{{caller: &caller{returnPath: returnPath{web: web}}}}, 0)
	for range backlogBatches {
		batch := make([]answered, batchSize)
		for i := range batch {
			batch[i].caller = &caller{}
		}
		dropped += o.put(batch, 0)
	}
	if dropped != 1 || len(web) != 1 {
		t.Errorf("dropped %d replies, and told %d posts", dropped, len(web))
	}
}
