package reminder

import (
	"slices"
	"testing"
	"time"

	"prearm/protocol/unit"
)

const start = unit.Instant(time.Minute)

// send enters replies with the numbers from first on.
func send(b *Book[int], first, count int, now unit.Instant) (tickets []Ticket) {
	for i := range count {
		tickets = append(tickets, b.Sent(new(first+i), now))
	}
	return tickets
}

func hear(b *Book[int], tickets []Ticket, now unit.Instant) {
	for _, t := range tickets {
		b.Heard(t, now)
	}
}

func TestNoQueueIsTakenForALoss(t *testing.T) {
	for _, queue := range []time.Duration{0, time.Second, 5 * time.Second} {
		var b Book[int]
		tickets, back := send(&b, 0, 100, start), start.Add(queue)
		if due := b.AppendDue(nil, back); len(due) > 0 {
			t.Errorf("%d were due that were still in a queue of %v", len(due), queue)
		}
		hear(&b, tickets[3:], back)
		b.Heard(tickets[0], back.Add(Patience/2))
		if due := b.AppendDue(nil, back.Add(Patience-1)); len(due) > 0 {
			t.Errorf("behind a queue of %v, %v were due too soon for a slow line", queue, due)
		}
		if due := b.AppendDue(nil, back.Add(Patience)); !slices.Equal(due, []int{1, 2}) || !b.Empty() {
			t.Errorf("behind a queue of %v, %v were due", queue, due)
		}
	}
}

// Reminders must not add to the load of a link that is losing much.
func TestNoneIsDueUnlessMostHaveBeenHeard(t *testing.T) {
	var b Book[int]
	tickets := send(&b, 0, 100, start)
	hear(&b, tickets[:74], start)
	hear(&b, tickets[:74], start)
	for now := start; now <= start.Add(life); now = now.Add(Span) {
		if due := b.AppendDue(nil, now); len(due) > 0 {
			t.Fatalf("%d were due", len(due))
		}
	}
	if !b.Empty() {
		t.Error("they are kept for ever")
	}
}

func TestRepliesThatLeftLaterDoNotWaitForEarlierOnes(t *testing.T) {
	b := Book[int]{first: 1<<16 - 1}
	early, later := send(&b, 0, 10, start), start.Add(Span)
	hear(&b, send(&b, 10, 10, later)[1:], later)
	if due := b.AppendDue(nil, later.Add(Patience)); !slices.Equal(due, []int{10}) {
		t.Errorf("%v were due", due)
	}
	hear(&b, early[1:], later.Add(Patience))
	if due := b.AppendDue(nil, later.Add(2*Patience)); !slices.Equal(due, []int{0}) {
		t.Errorf("then %v were due", due)
	}
	send(&b, 20, 1, later.Add(time.Second))
	hear(&b, early, later.Add(time.Second))
	if b.cohorts[0].missing != 1 {
		t.Error("an old ticket stood for a new reply")
	}
}

func TestAFullBookTakesNoMore(t *testing.T) {
	var b Book[int]
	if tickets := send(&b, 0, cohortSize*maxCohorts+1, start); slices.Index(tickets, Ticket{}) != cohortSize*maxCohorts {
		t.Errorf("it was full after %d", slices.Index(tickets, Ticket{}))
	}
}
