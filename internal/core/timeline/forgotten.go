package timeline

import (
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

// maxLearnt is more forgotten histories than a shard has disks to give it, over many losses.
const maxLearnt = 64

// Learn adds, from a log entry on, the eras of a history that the group has forgotten. They date the reports that are saved again from it.
func (t *Timeline) Learn(forgotten Timeline, index uint64) {
	if last := forgotten.Era(); last != 0 && !t.Has(last) && !t.Learnt(last) && len(t.others) < maxLearnt {
		t.others = append(slices.Clip(t.others), Timeline{eras: forgotten.eras, learnt: index})
	}
}

// Learnt reports whether an era is only in a history that the group has forgotten.
func (t *Timeline) Learnt(id checkin.Era) bool {
	return slices.ContainsFunc(t.others, func(other Timeline) bool { return other.Has(id) }) && !t.Has(id)
}

// HasLearnt reports whether [Timeline.Learn] has added anything.
func (t *Timeline) HasLearnt() bool { return len(t.others) > 0 }

// AppendLearnt appends what [Timeline.Learn] has added, which [Timeline.Append] leaves out.
func (t *Timeline) AppendLearnt(b []byte) []byte {
	return wire.List(b, t.others, func(b []byte, other Timeline) []byte { return other.Append(wire.Uint(b, other.learnt)) })
}

// ReadLearnt reads what AppendLearnt wrote.
func (t *Timeline) ReadLearnt(r *wire.Reader) {
	t.others = wire.ReadList(r, func(r *wire.Reader) (other Timeline) {
		other.learnt = r.Uint()
		other.Read(r)
		return other
	})
}
