package annals

import (
	"maps"
	"slices"

	"prearm/internal/core/directive"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

// A shard that has lost a revocation cannot know it, and the fleet group may be away for long. So the
// fleet config, which every node holds, lists the latest. A leader keeps those homes from a shard that lacks them (promise 9).

// maxRevoked bounds one shard's list, to about 4 kB.
const maxRevoked = 250

// Revoked lists one shard's latest revocations, oldest first. In a full list the first has no device, and stands for all that came before.
type Revoked []revocation

type revocation struct {
	device checkin.DeviceID
	place  directive.Place
}

// Revocations are the lists by shard. They are never changed in place.
type Revocations map[shard.ID]Revoked

// With returns the lists with a fact's revocations.
func (all Revocations) With(f Fact) Revocations {
	list := slices.Clone(all[f.Shard])
	for _, r := range f.Revoke {
		list = append(list, revocation{r.Device, f.Place})
	}
	if over := len(list) - maxRevoked; over > 0 {
		list = slices.Clone(list[over:])
		list[0].device = 0
	}
	next := make(Revocations, len(all)+1)
	maps.Copy(next, all)
	next[f.Shard] = list
	return next
}

// Shuts returns what tells whether a shard must not answer a device, given its last order; or nil if it may answer all.
// A shard that lacks more than the list has answers nobody.
func (list Revoked) Shuts(last directive.Place) func(checkin.DeviceID) bool {
	var lacked map[checkin.DeviceID]bool
	for i := len(list) - 1; i >= 0 && last.Before(list[i].place); i-- {
		if lacked == nil {
			lacked = make(map[checkin.DeviceID]bool)
		}
		lacked[list[i].device] = true
	}
	if lacked == nil {
		return nil
	}
	return func(id checkin.DeviceID) bool { return lacked[id] || lacked[0] }
}

// MarshalText writes the list compactly.
func (list Revoked) MarshalText() ([]byte, error) {
	return wire.Text(wire.List(nil, list, func(b []byte, r revocation) []byte { return r.place.Append(wire.Fixed(b, r.device)) })), nil
}

// UnmarshalText reads what MarshalText wrote.
func (list *Revoked) UnmarshalText(text []byte) error {
	return wire.ReadText(text, func(r *wire.Reader) {
		*list = wire.ReadList(r, func(r *wire.Reader) revocation {
			return revocation{checkin.DeviceID(r.Fixed()), directive.ReadPlace(r)}
		})
	})
}
