// Package tally stores homes' accounts of a continuous product, and makes of them exactly one record
// for each home in each quarter-hour (promise 4). See journal/fcr-n.md.
package tally

import (
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/wire"
)

// FullPage is the size at which a page is worth a deposit of its own.
const FullPage = 32 << 10

// A Page is the tallies that a shard has saved since its last deposit of them. It is part of the replicated state until then.
type Page struct{ Data []byte }

// Add saves one request's tallies. A copy of one that was saved before takes room, and changes no record.
func (p *Page) Add(id checkin.DeviceID, tallies []checkin.Tally) {
	if len(tallies) > 0 {
		p.Data = checkin.AppendTallies(wire.Fixed(p.Data, id), tallies)
	}
}

// ReadPage calls visit for each tally in a page's Data.
func ReadPage(data []byte, visit func(checkin.DeviceID, checkin.Tally)) error {
	var tallies []checkin.Tally
	r := wire.NewReader(data)
	for r.More() {
		id := checkin.DeviceID(r.Fixed())
		if tallies = checkin.ReadTallies(&r, tallies[:0], checkin.MaxTallies); r.Failed() {
			break
		}
		for _, t := range tallies {
			visit(id, t)
		}
	}
	return r.End()
}

const (
	// A home may store a tally in each quotaStep, which is three times the usual. It can save up
	// quotaBurst, which is more than a device holds, and so sends again after a restore.
	quotaStep  = plan.Quarter / 3
	quotaBurst = 320
)

// A Quota bounds what one home stores (promise 8). The zero Quota is whole.
type Quota struct {
	// WholeAt is the shard's age at which it will be whole again.
	WholeAt time.Duration
}

// Take reports whether the home may store so many tallies now, and if so counts them. If not, it keeps them and sends them later.
func (q *Quota) Take(age time.Duration, tallies int) bool {
	whole := max(q.WholeAt, age) + time.Duration(tallies)*quotaStep
	if whole-age > quotaBurst*quotaStep {
		return false
	}
	q.WholeAt = whole
	return true
}
