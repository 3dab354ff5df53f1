package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/reminder"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

// enrolMore adds homes to the shard.
func (p *bench) enrolMore(count int) (ids []checkin.DeviceID) {
	var order directive.Order
	for i := range count {
		name := fmt.Sprint("home-", i)
		ids = append(ids, checkin.Place(name, []shard.ID{1}))
		order.Enroll = append(order.Enroll, roster.Applicant{ID: ids[i], Name: name, Rating: 5000, PublicKey: ownKey.Public()})
	}
	p.with(func() { p.apply(shard.Entry{Order: &order}) })
	return ids
}

func TestAHomeThatAloneHasNotAcknowledgedIsRemindedOnce(t *testing.T) {
	for name, c := range map[string]struct {
		packetsPerS           int64
		acknowledge, reminded int
	}{
		"one of eight is missing":    {1, 7, 1},
		"half are still in a queue":  {1, 4, 0},
		"its own timer is as prompt": {0, 7, 0},
	} {
		t.Run(name, func(t *testing.T) {
			withGateway(t, func(p *bench) {
				p.packetsPerS.Store(c.packetsPerS)
				homes := p.enrolMore(8)
				var last request
				for _, id := range homes {
					q := report(1)
					q.Status.Program = "long enough for a reply to be no longer than its request, as it is with tags"[:64]
					last = sealed(id, q)
					p.send(last, there)
				}
				for range homes {
					<-p.out
				}
				for _, id := range homes[:c.acknowledge] {
					p.send(sealed(id, checkin.Request{Number: 2, AckOnly: true}), there)
				}
				for range c.acknowledge {
					<-p.out
				}
				p.expect(last, 0)
				time.Sleep(reminder.Patience)
				if again := p.expect(last, c.reminded); c.reminded > 0 && (!again.Reminder || again.Number != 1) {
					t.Errorf("it was sent %+v", again)
				}
				time.Sleep(time.Minute)
				p.expect(last, 0)
				if got := p.Reminders(); got != uint64(c.reminded) {
					t.Errorf("%d reminders were counted", got)
				}
			})
		})
	}
}
