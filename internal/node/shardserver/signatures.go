package shardserver

import (
	"context"

	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
	"prearm/protocol/plan"
)

// checkingTime bounds the checks of one batch, and leaves time to commit it while its gateway still waits. A leader that
// checked every signature of a storm on a starved core would finish no batch, and so renew no plan (promise 8).
const checkingTime = plan.RequestLife * 2 / 5

// withoutForgeries returns a batch less its signatures, and less the reports that their devices have not signed
// (promise 9). The leader checks, since the gateway may be the stolen node. The rest of such a request is served.
// So is the rest of one that there is no time to check, and its device sends the reports again.
func (p *proposer) withoutForgeries(ctx context.Context, batch shard.Batch) (shard.Batch, error) {
	var q checkin.Request
	reports := func(body []byte) bool { return q.Decode(body) == nil && q.HasReports() }
	keys := map[checkin.DeviceID]checkin.PublicKey{}
	for id, body := range batch.Bodies {
		if reports(body) {
			keys[id] = checkin.PublicKey{}
		}
	}
	if len(keys) == 0 {
		return batch, nil
	}
	err := p.read(ctx, func(state *shard.Shard) {
		for id := range keys {
			keys[id] = state.PublicKey(id)
		}
	})
	if err != nil {
		return nil, err
	}
	clock := p.server.cfg.Clock
	until := clock.Now().Add(checkingTime)
	kept := make(shard.Batch, 0, len(batch))
	for id, body := range batch.Bodies {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if reports(body) {
			var signed bool
			if clock.Now() < until {
				if body, signed = handshake.Verify(keys[id], id, body); !signed {
					p.server.unsigned.Add(1)
				}
			}
			if !signed {
				q.Reports, q.Part = q.Reports[:0], nil
				body = q.Append(nil)
			}
		}
		kept = kept.Append(id, body)
	}
	return kept, nil
}
