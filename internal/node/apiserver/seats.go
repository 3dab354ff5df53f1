package apiserver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/fleet"
)

// divergenceWarningTimeout is how long the warning stays up after a seat's state has differed from the majority's.
const divergenceWarningTimeout = 24 * time.Hour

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
		err := s.cfg.Admin.Skip(ctx, id, in.Body.Index, fleet.Command{
			ID:    1<<63 | uint64(id)<<47 | in.Body.Index, // the same on every node, so that there is one entry
			Actor: caller(ctx).Name, Note: fmt.Sprintf("had %v skip entry %d, and those queued behind it", id, in.Body.Index),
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
	seat.Agreed = status.Agreed
	seat.Disputed = status.Disputed
	if status.Halt != nil {
		seat.Halt = new(api.Halt(*status.Halt))
	}
	if status.Divergence.Count > 0 {
		seat.Divergence = new(api.Divergence(status.Divergence))
	}
}

// states warns of the seats of one group that have halted, or whose states differ.
func (w *warnings) states(c *api.Cluster, g api.Group) {
	id := topology.GroupID(g.ID)
	name := func(seat api.Seat) string {
		return c.Nodes[slices.IndexFunc(c.Nodes, func(n api.Node) bool { return n.ID == seat.Node })].Name
	}
	var halt *api.Halt
	var halted []string
	var agreed, disputed uint64
	for _, seat := range g.Seats {
		agreed = max(agreed, seat.Agreed)
		disputed = max(disputed, seat.Disputed)
		if seat.Halt != nil {
			halted = append(halted, name(seat))
			if halt == nil || seat.Halt.Index > halt.Index {
				halt = seat.Halt
			}
		}
		if d := seat.Divergence; d != nil && c.Time.Sub(d.Time) < divergenceWarningTimeout {
			w.add("seat_diverged", api.Degraded, g.Region, "It is refilled by itself. Unless it was given up with --accept-loss, test that machine's memory and disk, and then restart the node; if other nodes do the same, report a bug.",
				"The state of %v on node %s differed from the majority's at entry %d, and was thrown away.", id, name(seat), d.Index)
		}
	}
	if halt != nil {
		severity := api.Degraded
		if g.Leader == nil {
			severity = api.Critical
		}
		w.add("seat_halted", severity, g.Region, multiraft.Halt(*halt).Remedy(id),
			"On nodes %v, %v cannot apply entry %d: %s.", halted, id, halt.Index, halt.Cause)
	}
	if disputed > agreed {
		w.add("states_disputed", api.Critical, g.Region, "Start any node that is down, to break the tie. Otherwise see PrearmStatesDisputed in operating.md.",
			"The seats of %v differ at entry %d, and no three agree. Nothing has been thrown away, and its answers may be wrong.", id, disputed)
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
