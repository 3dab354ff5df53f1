package annals

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A Removal takes some devices out of service, or returns them.
type Removal struct {
	Devices []checkin.DeviceID
	Return  bool `json:",omitempty"`
	// AsOf, unless zero, says that it repeats what a copy of the audit log had at that time.
	AsOf unit.UTC `json:",omitempty"`
}

// An audit entry is text, and copies of old ones must stay readable, so this wording is fixed.
var removal = regexp.MustCompile(`^(removed from|returned to) service: \[([0-9a-f ]+)\](?: as of (\d+))?$`)

// String returns the audit log's words for it.
func (r Removal) String() string {
	text := fmt.Sprint("removed from service: ", r.Devices)
	if r.Return {
		text = fmt.Sprint("returned to service: ", r.Devices)
	}
	if r.AsOf != 0 {
		text += fmt.Sprint(" as of ", int64(r.AsOf))
	}
	return text
}

// RemovalIn returns what an audit entry removes or returns. That has no devices if the entry is about something else.
func RemovalIn(action string) Removal {
	parts := removal.FindStringSubmatch(action)
	if parts == nil {
		return Removal{}
	}
	first, _ := strconv.ParseInt(parts[3], 10, 64) // zero if there is none
	return Removal{Devices: devicesIn(parts[2]), Return: parts[1] == "returned to", AsOf: unit.UTC(first)}
}

// BeginsMove reports whether an audit entry is the start of a move.
func BeginsMove(action string) bool { return moveBegun.MatchString(action) }

// An Undoing reads the whole audit log, and finds how the devices that a thief changed last had stood before.
// A device that somebody else has changed since is left as they had it.
type Undoing struct {
	// Regions has the region that each is to go back to, which is empty for the one that enrolled it.
	Regions map[checkin.DeviceID]string
	// Removed says whether each is to be removed, or in service.
	Removed map[checkin.DeviceID]bool

	regions map[checkin.DeviceID]string
	removed map[checkin.DeviceID]bool
}

// NewUndoing returns one that has read nothing.
func NewUndoing() *Undoing {
	return &Undoing{
		Regions: map[checkin.DeviceID]string{}, Removed: map[checkin.DeviceID]bool{},
		regions: map[checkin.DeviceID]string{}, removed: map[checkin.DeviceID]bool{},
	}
}

// Read takes the next entry, and whether it is the thief's.
func (u *Undoing) Read(action string, stolen bool) {
	r := RemovalIn(action)
	note(u.removed, u.Removed, r.Devices, !r.Return, stolen)
	if parts := moveBegun.FindStringSubmatch(action); parts != nil {
		note(u.regions, u.Regions, devicesIn(parts[2]), parts[1], stolen)
	}
	for one := range strings.SplitSeq(action, "; ") { // a move that was replayed has only its end in the log
		parts := arrival.FindStringSubmatch(one)
		if parts == nil {
			return
		}
		for _, id := range devicesIn(parts[2]) {
			if _, astray := u.Regions[id]; !astray && !stolen {
				u.regions[id] = parts[1]
			}
		}
	}
}

func note[T any](rightful, due map[checkin.DeviceID]T, devices []checkin.DeviceID, given T, stolen bool) {
	for _, id := range devices {
		if stolen {
			due[id] = rightful[id]
		} else {
			rightful[id] = given
			delete(due, id)
		}
	}
}
