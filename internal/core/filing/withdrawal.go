package filing

import (
	"prearm/internal/core/deposit"
	"prearm/protocol/checkin"
)

// Reports are looked up by date, so whoever reads a misdated one may not see that it was dated again, and
// two events would pay it (promise 10). So the shard also stores a withdrawal under the old date: a part with no points.

// IsWithdrawal reports whether a part is one.
func IsWithdrawal(r *checkin.Report) bool { return r.Partial && len(r.Power) == 0 }

// withdrawMisdated withdraws the saved reports that r dates again. One that was only a little out stays,
// since a reader sees both, and the first may have more of the power's shape; but not if a forgotten clock dated it.
func (c *Cabinet) withdrawMisdated(h *Home, r *checkin.Report) {
	for _, saved := range h.Account.namesakes(&c.stubs, r) {
		forgotten := saved.Stub == StubOf(r) && c.log.Learnt(saved.Date.Era) && c.datedNow(r)
		if forgotten || saved.redatedBy(r) && r.Crossing.Sub(saved.Date.Time).Abs() > deposit.MaxUncertainty {
			c.store(h, &checkin.Report{
				Nonce: r.Nonce, Number: r.Number, Duration: r.Duration, Energy: r.Energy, Partial: true,
				Crossing: saved.Date.Time, Dating: checkin.Dating{Era: saved.Date.Era, Uncertainty: saved.Date.Uncertainty},
			})
			if c.justMoved == nil {
				c.justMoved = make(map[devicesStub]bool)
			}
			c.justMoved[devicesStub{h.ID, saved.Stub}] = true
		}
	}
}

// A devicesStub names one device's report, whatever its date.
type devicesStub struct {
	device checkin.DeviceID
	stub   Stub
}
