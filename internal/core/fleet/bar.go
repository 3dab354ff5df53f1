package fleet

import (
	"fmt"
	"slices"

	"prearm/protocol/checkin"
)

// maxBarred bounds the fleet config. Barring is for the few devices that have met a bug.
const maxBarred = 1000

// A Bar keeps a device's check-ins out of its shard's log or, with Lift, lets them in again.
// It is kept in the fleet config, since it is needed when that shard is halted and can commit nothing.
type Bar struct {
	Device checkin.DeviceID
	Lift   bool
}

func (s *State) bar(b Bar) (string, *Refusal) {
	barred := slices.Clone(s.Config.Barred)
	i, found := slices.BinarySearch(barred, b.Device)
	_, placed := s.Config.Topology.RegionOf(b.Device.Shard())
	var action string
	switch {
	case !placed:
		return "", refuse(Unknown, "no device has the id %v: take it from prearm status", b.Device)
	case found != b.Lift:
		return "", nil
	case b.Lift:
		barred = slices.Delete(barred, i, i+1)
		action = fmt.Sprintf("lifted the bar on device %v", b.Device)
	case len(barred) >= maxBarred:
		return "", refuse(Conflict, "%d devices are barred already: revoke some, and lift their bars", len(barred))
	default:
		barred = slices.Insert(barred, i, b.Device)
		action = fmt.Sprintf("barred device %v", b.Device)
	}
	s.Config = s.Config.next()
	s.Config.Barred = barred
	return action, nil
}
