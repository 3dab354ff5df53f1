package filing

import (
	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

// A shard stores a mover's report again in a new epoch, in case its old shard has lost it. If that has exported and deleted
// it instead, it has no copy by which the new one could be skipped. But it still remembers the report.

// Question returns what asks another shard whether it has stored some reports.
func Question(reports []Filed) []byte {
	return wire.List(nil, reports, func(b []byte, f Filed) []byte {
		f.Report.Power = nil
		return f.Report.Append(wire.Fixed(b, f.Device))
	})
}

// Remembered returns those of a question's reports that the shard knows to have been stored. They have no index.
func (c *Cabinet) Remembered(question []byte, find Finder) []Filed {
	if question == nil {
		return nil
	}
	r := wire.NewReader(question)
	asked := wire.ReadList(&r, func(r *wire.Reader) (f Filed) {
		f.Device = checkin.DeviceID(r.Fixed())
		f.Report.Read(r)
		f.Report.Power = nil
		return f
	})
	var known []Filed
	for _, f := range asked {
		if h := find(f.Device); h != nil && !r.Failed() && c.surelySaved(h, &f.Report, f.Report.Nonce) {
			known = append(known, f)
		}
	}
	return known
}
