package agent

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/sys/clock"
	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/handshake"
)

func TestTheSocketOfAReportListensForAReminderUntilTheNextReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, credential := clusterOf(5, 1, nil), enrolled
		credential.Authority, credential.Gateways = c.Authority.Public(), []string{c.Directory.Nodes[0].UDP}
		open := make(chan struct{}, 2) // a token for each socket
		// line answers after 0.1 s, and then reminds every second.
		line := func(ctx context.Context, _ *directory.Node, message []byte, accept func([]byte) bool) {
			open <- struct{}{}
			defer func() { <-open }()
			var reply checkin.Reply
			for delay := 100 * time.Millisecond; clock.Sleep(ctx, delay); delay, reply.Reminder = time.Second, true {
				if answer, _ := c.Answer(message, func(checkin.DeviceID, []byte) []byte { return reply.Append(nil) }); accept(answer) {
					return
				}
			}
		}
		deliveries := make(chan delivery)
		kept := handshake.Kept{Directory: c.Directory, Key: c.Key(enrolled.ID)}
		s := newSender(world{udp: line}, setup{key: ownKey, kept: kept, credential: credential}, func(_ context.Context, d delivery) { deliveries <- d })

		s.open(t.Context(), &checkin.Request{Number: 1, Reports: []checkin.Report{{Number: 1}}})
		s.send(t.Context(), 0, false)
		s.answered(<-deliveries)
		time.Sleep(950 * time.Millisecond)
		s.open(t.Context(), &checkin.Request{Number: 2, AckOnly: true})
		s.send(t.Context(), 0, false)
		if d := <-deliveries; !d.reminded {
			t.Fatalf("the next delivery was %+v", d)
		}
		s.answered(<-deliveries)
		if synctest.Wait(); len(open) > 0 {
			t.Errorf("%d sockets are still open", len(open))
		}
	})
}
