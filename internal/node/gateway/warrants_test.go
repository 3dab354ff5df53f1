package gateway_test

import (
	"strings"
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/warrant"
)

func TestAResendGetsItsPlanThoughTheWarrantDoesNotFit(t *testing.T) {
	withGateway(t, func(p *bench) {
		p.with(func() {
			a := p.shard.Assignment()
			a.Revision, a.Widening = 2, directive.Widening{Signed: warrant.Signed(strings.Repeat("w", 100)), Issued: 1}
			p.apply(shard.Entry{Assignment: a})
		})
		r := sealed(home, checkin.Request{Number: 1, Offer: 900, Telemetry: checkin.Telemetry{Given: true}})
		p.send(r, there)
		lost := p.expect(r, 1)
		time.Sleep(time.Second)
		r = r.again()
		p.send(r, there)
		if again := p.expect(r, 1); lost.Widening == "" || again.Widening != "" || again.Plan != lost.Plan || again.Next > time.Second {
			t.Errorf("got %+v, then %+v", lost, again)
		}
	})
}
