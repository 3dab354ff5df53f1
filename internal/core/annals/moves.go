package annals

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"prearm/api/topology"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A Move is one that a copy of the audit log records.
type Move struct {
	Devices []checkin.DeviceID
	Leg
	// Again, unless zero, is when a replay had made it again.
	Again unit.UTC `json:",omitempty"`
}

// A Leg is one device's part in a move.
type Leg struct {
	Region string
	// At is when it arrived, if Dated says that this is known. Otherwise it only puts the legs in order.
	At    unit.UTC
	Dated bool `json:",omitempty"`
}

// An audit entry is text, and copies of old ones must stay readable, so this wording is fixed.
var (
	moveBegun = regexp.MustCompile(`^began to move [^"]* to region "([^"]+)": \[([0-9a-f ]+)\]$`)
	arrival   = regexp.MustCompile(`^region "([^"]+)" took in \[([0-9a-f ]+)\](?: as of (\d+)|( perhaps again))?$`)
	recovery  = regexp.MustCompile(`^restored cluster ".*" from a backup, as epoch \d+|^began epoch \d+, because ` + regexp.QuoteMeta(topology.Fleet.String()) + ` went on after`)
)

// Arrived returns the audit log's words for the end of a move. Its At is zero, unless it repeats one that has a date.
// It is not Dated if it may repeat one whose date is lost.
func (m Move) Arrived() string {
	text := fmt.Sprintf("region %q took in %v", m.Region, m.Devices)
	switch {
	case !m.Dated:
		return text + " perhaps again"
	case m.At != 0:
		return fmt.Sprintf("%s as of %d", text, int64(m.At))
	}
	return text
}

// A Reader finds the moves in a copy of the audit log.
type Reader struct {
	// Recoveries are the times of the restores, and of the fleet group's accepted losses.
	Recoveries []unit.UTC

	moves []Move
	// open has the place of each move that has begun, and has not been seen to end.
	open map[checkin.DeviceID]int
}

// Read takes the next entry by the authority or the cluster, or of a token if it [BeginsMove].
func (r *Reader) Read(at unit.UTC, action string) {
	if r.open == nil {
		r.open = make(map[checkin.DeviceID]int)
	}
	if recovery.MatchString(action) {
		r.Recoveries = append(r.Recoveries, at)
	}
	if parts := moveBegun.FindStringSubmatch(action); parts != nil {
		r.moves = append(r.moves, Move{Devices: devicesIn(parts[2]), Leg: Leg{Region: parts[1], At: at}})
		for _, id := range r.moves[len(r.moves)-1].Devices {
			r.open[id] = len(r.moves) - 1
		}
	}
	for one := range strings.SplitSeq(action, "; ") {
		parts := arrival.FindStringSubmatch(one)
		if parts == nil {
			return
		}
		first, _ := strconv.ParseInt(parts[3], 10, 64) // zero if there is none
		m := Move{Devices: devicesIn(parts[2]), Leg: Leg{parts[1], cmp.Or(unit.UTC(first), at), parts[4] == ""}}
		if first != 0 {
			m.Again = at
		}
		for _, id := range m.Devices {
			if i, begun := r.open[id]; begun {
				r.moves[i].Devices = slices.DeleteFunc(r.moves[i].Devices, func(other checkin.DeviceID) bool { return other == id })
				delete(r.open, id)
			}
		}
		r.moves = append(r.moves, m)
	}
}

// Moves returns them in order. One whose end the copy lacks has no date: a home can take an hour to give up its share.
func (r *Reader) Moves() []Move {
	return slices.DeleteFunc(slices.Clone(r.moves), func(m Move) bool { return len(m.Devices) == 0 })
}

func devicesIn(list string) (devices []checkin.DeviceID) {
	for word := range strings.FieldsSeq(list) {
		var id checkin.DeviceID
		if id.UnmarshalText([]byte(word)) == nil {
			devices = append(devices, id)
		}
	}
	return devices
}
