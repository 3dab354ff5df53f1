// Package roster is the list of a shard's members: their names, keys and ratings, and when each was enrolled and revoked.
// It also vets applicants, and searches the list.
//
// A member keeps its position for good, even after it is revoked or has moved away, so other parts of a shard keep their
// state of it in slices of their own. Nothing is overwritten that a statement may have read: each raise and each corrected
// date is noted with its log entry, so that [Roster.AsOf] gives the same answer on every replica, however late it is asked.
package roster

import (
	"errors"
	"slices"

	"prearm/api/topology"
	"prearm/internal/core/logbook"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// MaxMembers bounds a shard that has grown far past what it was planned for. Its snapshot is held whole
// in memory, and a member with a full history takes 640 bytes of it.
const MaxMembers = 5 * topology.ShardSize

// Why a request about a device is turned down. Asking again will not help.
var (
	ErrNotEnrolled = errors.New("no such device is enrolled")
	ErrRefused     = errors.New("enrolment refused")
)

// A Roster has a shard's members, in order of enrolment. The zero value is empty.
type Roster struct {
	members   []membership
	labels    []label // one for each member
	positions Positions
	unserved  int // members that are revoked, or gone
	// ratings counts the members that may hold a plan or a response, by rating, and largest is the highest of those.
	ratings map[unit.Watts]int
	largest unit.Watts
	// lingering are the positions of the unserved members that are still counted there.
	lingering []int
	// revocations are kept for good, since a home may be away for years.
	revocations revocations
	raises      []raise
	comebacks   []comeback
	turns       []turn
}

// Len returns the number of members. It only grows.
func (r *Roster) Len() int { return len(r.members) }

// Served returns how many members are neither revoked nor gone.
func (r *Roster) Served() int { return len(r.members) - r.unserved }

// Largest returns the highest rating of any member that may hold a plan or a response.
func (r *Roster) Largest() unit.Watts { return r.largest }

// Find returns a device's position, and whether it is a member.
func (r *Roster) Find(id checkin.DeviceID) (position int, ok bool) { return r.positions.Find(id) }

// Prefetch is [Positions.Prefetch].
func (r *Roster) Prefetch(id checkin.DeviceID) uint64 { return r.positions.Prefetch(id) }

// Reserve makes room for so many members in all.
func (r *Roster) Reserve(room int) {
	r.members, r.labels = append(make([]membership, 0, room), r.members...), append(make([]label, 0, room), r.labels...)
}

// Add gives a new member the next position.
func (r *Roster) Add(m Member) {
	r.positions.Add(m.ID, len(r.members))
	r.members, r.labels = append(r.members, membershipOf(&m)), append(r.labels, label{name: m.Name})
	if r.ratings == nil {
		r.ratings = make(map[unit.Watts]int)
	}
	r.ratings[m.Rating]++
	r.largest = max(r.largest, m.Rating)
	if m.Revoked != 0 {
		r.StopServing(len(r.members) - 1)
	}
}

// StopServing counts a member as revoked or gone. Call it once.
func (r *Roster) StopServing(position int) {
	r.unserved, r.lingering = r.unserved+1, append(r.lingering, position)
}

// DropLingering stops counting the ratings of revoked members once nothing of theirs can be in force. Margins
// go by the largest rating, so one that was enrolled by mistake would otherwise hold budget back for good.
func (r *Roster) DropLingering(holdsNothing func(position int) bool) {
	r.lingering = slices.DeleteFunc(r.lingering, func(position int) bool {
		gone := holdsNothing(position)
		if gone {
			r.uncount(r.members[position].Rating)
		}
		return gone
	})
	if r.largest > 0 && r.ratings[r.largest] == 0 {
		r.largest = 0
		for rating := range r.ratings {
			r.largest = max(r.largest, rating)
		}
	}
}

func (r *Roster) uncount(rating unit.Watts) {
	if r.ratings[rating]--; r.ratings[rating] == 0 {
		delete(r.ratings, rating)
	}
}

// Readmit counts a member again that had gone. Its rating may have been raised meanwhile.
func (r *Roster) Readmit(position int, rating unit.Watts, log *logbook.Book) {
	m := &r.members[position]
	if at := slices.Index(r.lingering, position); at >= 0 {
		r.lingering = slices.Delete(r.lingering, at, at+1)
		r.uncount(m.Rating)
	}
	if rating != m.Rating {
		r.raises = append(r.raises, raise{position, log.Index, log.Now, m.Rating})
	}
	m.Rating, r.largest = rating, max(r.largest, rating)
	r.ratings[rating]++
	r.unserved--
}
