// Package moves is what a shard knows of homes that go from one shard to another.
//
// A move has three steps. The home is stood down to a plan of no watts, so that no budget has to go with it. It is released,
// after which its old shard serves it no more. And its new shard adopts its state. The old shard keeps that state, and the
// reports that it saved, so each shard also keeps a [Record] of who was there when. See journal/moves.md.
package moves

import (
	"cmp"
	"math"

	"prearm/internal/core/filing"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/wire"
)

// A Presence is how a shard stands to a device.
type Presence uint8

// The presences. A contact has only the first three.
const (
	Here     Presence = iota
	Leaving           // it is being stood down
	Gone              // it has been released
	Ready             // it is leaving, and holds nothing
	Expelled          // it is revoked
	Absent
)

// Served reports whether the shard answers the device.
func (p Presence) Served() bool { return p == Here || p == Leaving || p == Ready }

// Whereabouts are what a shard has of a device.
type Whereabouts struct {
	Presence Presence
	Moves    uint32
	// Parcel, if it is gone, is all of its state.
	Parcel []byte
}

// A Travel is one device's progress. The zero value is that of a device which has never moved.
type Travel struct {
	presence Presence
	// suspended says that it was when it was released.
	suspended bool
	// origin, unless zero, is the shard that enrolled it, in place of the one that its id names.
	origin checkin.ShardID
	moves  uint32
	// after is the last version that it was granted before its last move.
	after plan.Version
}

// Presence returns Here, Leaving or Gone.
func (t *Travel) Presence() Presence { return t.presence }

// Moves returns how many the device has finished.
func (t *Travel) Moves() uint32 { return t.moves }

// After returns the last version that it was granted before its last move.
func (t *Travel) After() plan.Version { return t.after }

// LeftSuspended reports whether it was suspended when it was released.
func (t *Travel) LeftSuspended() bool { return t.suspended }

// Origin returns the shard that enrolled it.
func (t *Travel) Origin(id checkin.DeviceID) checkin.ShardID { return cmp.Or(t.origin, id.Shard()) }

// Leave begins to stand the device down.
func (t *Travel) Leave() { t.presence = Leaving }

// Stay undoes Leave.
func (t *Travel) Stay() { t.presence = Here }

// Release lets it go.
func (t *Travel) Release(suspended bool) { t.presence, t.suspended = Gone, suspended }

// Arrive finishes the move of a device that was last granted the given version.
func (t *Travel) Arrive(granted plan.Version) {
	*t = Travel{moves: t.moves + 1, after: granted, origin: t.origin}
}

// CatchUp counts the moves of a device that is back, though the shard never knew it to be away.
func (t *Travel) CatchUp(away *Travel, granted plan.Version) {
	t.presence, t.moves, t.after = Here, away.moves+1, granted
}

// Append appends it, with the provenance of its reports, which only a mover has.
func (t *Travel) Append(b []byte, reports filing.Provenance) []byte {
	hasReports := reports != filing.Provenance{}
	if b = wire.Flags(wire.Uint(b, t.presence), t.suspended, t.origin != 0, hasReports); t.origin != 0 {
		b = wire.Uint(b, t.origin)
	}
	if hasReports {
		b = reports.Append(b)
	}
	return wire.Uint(wire.Uint(b, t.moves), t.after)
}

// ReadTravel reads what Append wrote.
func ReadTravel(r *wire.Reader) (_ Travel, reports filing.Provenance) {
	t := Travel{presence: Presence(r.UpTo(uint64(Gone)))}
	var hasOrigin, hasReports bool
	if r.Flags(&t.suspended, &hasOrigin, &hasReports); hasOrigin {
		t.origin = checkin.ShardID(r.UpTo(math.MaxUint16))
	}
	if hasReports {
		reports = filing.ReadProvenance(r)
	}
	t.moves, t.after = uint32(r.UpTo(math.MaxUint32)), plan.Version(r.Uint())
	return t, reports
}
