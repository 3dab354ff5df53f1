package topology

import (
	"cmp"
	"math"
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

// MaxRoutes bounds the devices that have ever been moved. Each adds about 20 bytes to the fleet config.
const MaxRoutes = 100_000

// A Route says where a device is that has been moved, or is being. Any other is in the shard that its id names.
type Route struct {
	Device checkin.DeviceID
	// At is the shard that serves it, and To, unless zero, the one that is to.
	At, To checkin.ShardID
	// Shards are all that may ever have had it, and so may have its reports.
	Shards []checkin.ShardID
	// Packed says that its state may be on its way between two shards, and must not be changed.
	Packed bool
}

// Routes are in order of the hash of the device's name, and then of its id.
type Routes []Route

// nameFirst turns an id so that the hash of its name comes first.
func nameFirst(id checkin.DeviceID) checkin.DeviceID { return id<<16 | id>>48 }

func (rs Routes) search(id checkin.DeviceID) (int, bool) {
	return slices.BinarySearchFunc(rs, nameFirst(id), func(r Route, key checkin.DeviceID) int { return cmp.Compare(nameFirst(r.Device), key) })
}

// Of returns a device's route. That of one which has never been moved has only its first shard.
func (rs Routes) Of(id checkin.DeviceID) Route {
	if i, moved := rs.search(id); moved {
		return rs[i]
	}
	return Route{Device: id, At: id.Shard(), Shards: []checkin.ShardID{id.Shard()}}
}

// Named returns the route of the device with a name, if that has been moved.
func (rs Routes) Named(name string) (Route, bool) {
	if len(rs) == 0 {
		return Route{}, false
	}
	hash := checkin.Place(name, []checkin.ShardID{0})
	if i, _ := rs.search(hash); i < len(rs) && rs[i].Device<<16 == hash<<16 {
		return rs[i], true
	}
	return Route{}, false
}

// With returns the routes with some added or replaced. One with no shards is taken out.
func (rs Routes) With(changed ...Route) Routes {
	changed = slices.Clone(changed)
	slices.SortStableFunc(changed, func(a, b Route) int { return cmp.Compare(nameFirst(a.Device), nameFirst(b.Device)) })
	all := make(Routes, 0, len(rs)+len(changed))
	for _, r := range slices.CompactFunc(changed, func(a, b Route) bool { return a.Device == b.Device }) {
		i, replaces := rs.search(r.Device)
		if all, rs = append(all, rs[:i]...), rs[i:]; replaces {
			rs = rs[1:]
		}
		if len(r.Shards) > 0 {
			all = append(all, r)
		}
	}
	if len(all)+len(rs) == 0 {
		return nil // as it is when read back
	}
	return append(all, rs...)
}

// Shards returns, in order, every shard that is on some route.
func (rs Routes) Shards() (all []checkin.ShardID) {
	for _, r := range rs {
		all = append(all, r.Shards...)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// Partners returns, in order, every shard that is on a route with the given one. That one is among them, if any is.
func (rs Routes) Partners(id checkin.ShardID) (partners []checkin.ShardID) {
	for _, r := range rs {
		if slices.Contains(r.Shards, id) {
			partners = append(partners, r.Shards...)
		}
	}
	slices.Sort(partners)
	return slices.Compact(partners)
}

// RouteTo returns the route that sends a device to a region. It reports false if the device is bound there already, or cannot go.
func (t Topology) RouteTo(region Region, id checkin.DeviceID) (_ Route, moves bool) {
	r := t.Routes.Of(id)
	if _, exists := t.RegionOf(r.At); !exists || region.Retired || len(region.Shards) == 0 || slices.Contains(region.Shards, cmp.Or(r.To, r.At)) {
		return r, false
	}
	if been := slices.IndexFunc(r.Shards, func(id checkin.ShardID) bool { return slices.Contains(region.Shards, id) }); been >= 0 {
		r.To = r.Shards[been]
	} else {
		r.To = region.Open()[uint64(id)%uint64(len(region.Open()))]
		r.Shards = append(slices.Clip(r.Shards), r.To)
	}
	return r, true
}

// InTwoRegions reports whether two shards are of different regions.
func (t Topology) InTwoRegions(one, other checkin.ShardID) bool {
	if one == other {
		return false
	}
	region, _ := t.RegionOf(one)
	return !slices.Contains(region.Shards, other)
}

// ShardOf returns the shard that serves a device.
func (t Topology) ShardOf(id checkin.DeviceID) checkin.ShardID { return t.Routes.ShardOf(id) }

// ShardOf returns the shard that serves a device.
func (rs Routes) ShardOf(id checkin.DeviceID) checkin.ShardID {
	if i, moved := rs.search(id); moved {
		return rs[i].At
	}
	return id.Shard()
}

// MarshalText writes them compactly.
func (rs Routes) MarshalText() ([]byte, error) {
	return wire.Text(wire.List(nil, rs, func(b []byte, r Route) []byte {
		return wire.Flags(wire.List(wire.Uint(wire.Uint(wire.Fixed(b, r.Device), r.At), r.To), r.Shards, wire.Uint), r.Packed)
	})), nil
}

// UnmarshalText reads what MarshalText wrote.
func (rs *Routes) UnmarshalText(text []byte) error {
	return wire.ReadText(text, func(r *wire.Reader) {
		shard := func(r *wire.Reader) checkin.ShardID { return checkin.ShardID(r.UpTo(math.MaxUint16)) }
		*rs = wire.ReadList(r, func(r *wire.Reader) Route {
			route := Route{Device: checkin.DeviceID(r.Fixed()), At: shard(r), To: shard(r), Shards: wire.ReadList(r, shard)}
			r.Flags(&route.Packed)
			return route
		})
	})
}
