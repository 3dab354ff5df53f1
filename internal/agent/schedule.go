package agent

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"

	"prearm/internal/agent/optimiser"
	"prearm/protocol/unit"
)

// A ScheduleStatus answers an optimiser.
type ScheduleStatus struct {
	*Sharing
	Draw          unit.Watts `json:"draw_w"`
	ChargePercent *int       `json:"charge_percent,omitempty"`
	// Schedule is the one in force. Over MQTT it is left out.
	Schedule *optimiser.Message `json:"schedule,omitempty"`
}

// schedule serves an optimiser: it gives a battery's schedule, replaces it, or ends it.
func (p *page) schedule(w http.ResponseWriter, r *http.Request, agents []*agent) {
	agents = slices.DeleteFunc(agents, func(a *agent) bool { return a.steward == nil || a.second })
	if len(agents) != 1 {
		http.Error(w, "a schedule is for one battery: if there are several devices, name it with ?device=NAME", http.StatusBadRequest)
		return
	}
	a := agents[0]
	var err error
	switch r.Method {
	case http.MethodPut:
		var m optimiser.Message
		if m, err = readMessage(r.Body); err == nil {
			err = a.steward.take(m, a.clock.Wall())
		}
	case http.MethodDelete:
		err = a.steward.take(optimiser.Message{Cancel: true}, a.clock.Wall())
	}
	switch {
	case errors.Is(err, optimiser.ErrUnsaved):
		http.Error(w, err.Error(), http.StatusInternalServerError)
	case errors.Is(err, optimiser.ErrStale):
		http.Error(w, err.Error(), http.StatusConflict)
	case err != nil:
		http.Error(w, err.Error(), http.StatusUnprocessableEntity)
	default:
		status, err := a.ask(r.Context(), a.keepSharing)
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		answer := status.forOptimiser()
		answer.Schedule = a.steward.desk.Message(unit.FromTime(a.clock.Wall()))
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(answer) // fails only if the optimiser has gone
	}
}

// serveBroker is the same over MQTT, until ctx ends.
func (a *agent) serveBroker(ctx context.Context) {
	a.steward.link.Run(ctx, func(m optimiser.Message) error { return a.steward.take(m, a.clock.Wall()) }, func() (any, error) {
		status, err := a.ask(ctx, a.keepSharing)
		return status.forOptimiser(), err
	})
}

func (s Status) forOptimiser() ScheduleStatus {
	return ScheduleStatus{Sharing: s.Sharing, Draw: s.Draw, ChargePercent: s.ChargePercent}
}

func readMessage(body io.Reader) (optimiser.Message, error) {
	text, err := io.ReadAll(io.LimitReader(body, optimiser.MaxBytes+1))
	if err != nil {
		return optimiser.Message{}, err
	}
	return optimiser.Decode(text)
}

// openDesk returns a desk with the schedule that the folder has. If that cannot be read there is none, until the optimiser sends the next.
func (f folder) openDesk() *optimiser.Desk {
	f.reserve(scheduleFile)
	text, _ := os.ReadFile(f.path(scheduleFile))
	saved, _ := optimiser.Decode(text)
	return optimiser.NewDesk(saved, func(m optimiser.Message) error { return f.keepChoice(scheduleFile, m) })
}
