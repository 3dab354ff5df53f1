package agent

import (
	"encoding/json"
	"os"
	"slices"
	"time"

	"prearm/api"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// responsesKept bounds the owner's list.
const responsesKept = 100

// A Response is one time that the equipment was held, from the first command to the hand-back. It is the owner's own
// account, from the equipment's meter: settlement goes by the device's reports.
type Response struct {
	Start     time.Time   `json:"start"`
	Length    api.Seconds `json:"length_s"`
	LowestHz  float64     `json:"lowest_hz"` // the highest, on the high side
	Peak      unit.Watts  `json:"peak_w"`
	WattHours float64     `json:"energy_wh"`
	// Unread is the time for which the equipment did not answer, and no energy is counted.
	Unread api.Seconds `json:"unread_s,omitempty"`
	// Unfinished says that it is running, or that the agent died in it. The figures are then not known.
	Unfinished bool `json:"unfinished,omitempty"`
}

// A responseLog has the latest responses, newest first.
type responseLog struct {
	list    []Response
	side    plan.Side
	running bool
	noted   unit.Instant
}

// note takes the state that has held since the last call. It reports whether a response began or ended.
func (l *responseLog) note(now unit.Instant, wall time.Time, held bool, f unit.Millihertz, gives unit.Watts, unread bool) bool {
	if l.running {
		r, elapsed := &l.list[0], now.Sub(l.noted)
		r.Length += api.InSeconds(elapsed)
		r.LowestHz, r.Peak, r.Unfinished = l.side.Hz(min(l.side.Frequency(unit.FromHz(r.LowestHz)), f)), max(r.Peak, gives), held
		r.WattHours += float64(gives) * elapsed.Hours()
		if unread {
			r.Unread += api.InSeconds(elapsed)
		}
	} else if held {
		l.list = slices.Insert(l.list[:min(len(l.list), responsesKept-1)], 0, Response{Start: wall, LowestHz: l.side.Hz(f), Unfinished: true})
	}
	changed := held != l.running
	l.running, l.noted = held, now
	return changed
}

func (a *agent) noteResponse(now unit.Instant) {
	if a.responses.note(now, a.clock.Wall(), a.device.Setpoint() > 0, a.device.Frequency(), a.delivering(), a.seen.failure != nil) {
		replace(a.responseLists, slices.Clone(a.responses.list))
	}
}

// delivering returns what the equipment gives, if it is held.
func (a *agent) delivering() unit.Watts {
	if a.seen.Idle {
		return 0
	}
	return max(a.device.Baseline()+a.side().Draw(a.order.Offset)-a.seen.Draw, 0)
}

// responses returns what saveResponses wrote, or none.
func (f folder) responses() (list []Response) {
	if text, err := os.ReadFile(f.path(responsesFile)); err != nil || json.Unmarshal(text, &list) != nil {
		return nil
	}
	return list
}

func (f folder) saveResponses(list []Response) error { return f.writeJSON(responsesFile, list) }
