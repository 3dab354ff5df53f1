package apiserver

import (
	"context"
	"errors"
	"fmt"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/fleet"
	"prearm/internal/node/fleetserver"
)

func (s *Server) skipRoute() {
	serve(s, route{
		role: fleet.Authority, pattern: "POST /v1/skips", id: "skip-entry", anyNode: true,
		summary: "Leave out a log entry that has halted its group and was never confirmed; send it to every node at once",
	}, s.skip)
}

func (s *Server) skip(ctx context.Context, in *body[api.Skip]) (*struct{}, error) {
	for id := range topology.GroupID(len(s.cfg.FleetConfig().Topology.Groups)) {
		if id.String() != in.Body.Group {
			continue
		}
		err := s.cfg.Admin.Skip(ctx, id, in.Body.Index, fleetserver.Note{
			ID:    1<<63 | uint64(id)<<47 | in.Body.Index, // the same on every node, so that there is one entry
			Actor: caller(ctx).Name, Text: fmt.Sprintf("had %v skip entry %d, and those queued behind it", id, in.Body.Index),
		})
		if refusal, ok := errors.AsType[multiraft.Refusal](err); ok {
			err = conflict("%v", refusal)
		}
		return nil, err
	}
	return nil, invalid("there is no group %q: see prearm status", in.Body.Group)
}

// describeState adds whether a seat has halted, and how its state has compared with its peers'.
func describeState(seat *api.Seat, status multiraft.Status) {
	seat.Hung = status.Hung
	seat.Agreed = status.Agreed
	seat.Disputed = status.Disputed
	if status.Halt != nil {
		seat.Halt = &api.Halt{Index: status.Halt.Index, Cause: status.Halt.Cause, Running: api.InSeconds(status.Halt.Running)}
	}
	if status.Divergence.Count > 0 {
		seat.Divergence = new(api.Divergence(status.Divergence))
	}
}

func (m metricWriter) seatState(seat api.Seat, group string) {
	var halted uint64
	if seat.Halt != nil {
		halted = seat.Halt.Index
	}
	var divergences int
	if seat.Divergence != nil {
		divergences = seat.Divergence.Count
	}
	m.gauge("seat_halted_index", "The log entry that this node's seat cannot apply, or zero.", float64(halted), "group", group)
	m.gauge("seat_agreed_index", "The last log entry at which a majority had this seat's state.", float64(seat.Agreed), "group", group)
	m.flag("seat_disputed", "Whether the group's states differ with no majority for any.", seat.Disputed != 0, "group", group)
	m.counter("seat_divergences_total", "Times that this node's seat was outvoted and refilled.", uint64(divergences), "group", group)
}
