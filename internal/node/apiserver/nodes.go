package apiserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/fleet"
	"prearm/internal/core/format"
	"prearm/internal/node/fleetserver"
	"prearm/protocol/unit"
)

// NodeAdmin is what the routes that administer a cluster need from the node that serves them.
type NodeAdmin interface {
	// Cluster returns the id that the nodes' certificates carry.
	Cluster() string
	// Decide passes a decision to this node's seats. The note enters the audit log once there is a quorum.
	Decide(d multiraft.Decision, note fleetserver.Note) error
	// ShutOut refuses some nodes until this one restarts.
	ShutOut(stolen []topology.NodeID)
	// TakeSurvivorsConfig returns once a node with an empty disk has a fleet config from two of the members.
	TakeSurvivorsConfig(ctx context.Context, members []topology.NodeID) error
	// Skip makes a halted group leave out a log entry, and then keeps the note as Decide does.
	Skip(ctx context.Context, group topology.GroupID, index uint64, note fleetserver.Note) error
	// Backup writes a backup to w, and returns its digest.
	Backup(ctx context.Context, since api.EarlierBackup, w io.Writer) (digest string, err error)
}

type nodePath struct {
	Name string `path:"name"`
}

const zipMedia = "application/zip"

// survivorsTimeout is how long a decision waits at a node with an empty disk.
const survivorsTimeout = 4 * time.Second

func (s *Server) nodeRoutes() {
	byAuthority := func(pattern, id, summary string) route {
		return route{role: fleet.Authority, pattern: pattern, id: id, summary: summary}
	}
	serve(s, byAuthority("POST /v1/nodes", "add-node", "Add a node, or replace a dead one"), s.addNode)
	serve(s, byAuthority("POST /v1/nodes/{name}/drain", "drain-node", "Begin to move a node's seats to the others"), s.drainNode)
	serve(s, byAuthority("DELETE /v1/nodes/{name}", "remove-node", "Shut out a node that has been drained"), s.removeNode)
	decide := byAuthority("POST /v1/decisions", "decide", "Tell this node's waiting seats to go on; needs no quorum")
	decide.anyNode = true
	serve(s, decide, s.decide)
	s.skipRoute()
	serve(s, route{
		role: fleet.Administer, pattern: "GET /v1/backup", id: "get-backup", summary: "Download a backup",
		timeout: -1, gate: s.exports, media: zipMedia, audited: true,
	}, func(ctx context.Context, _ *struct{}) (*huma.StreamResponse, error) {
		return s.backup(ctx, new(body[api.EarlierBackup]))
	})
	serve(s, route{
		role: fleet.Administer, pattern: "POST /v1/backup", id: "get-incremental-backup", summary: "Download a backup without the history that an earlier one has",
		timeout: -1, gate: s.exports, media: zipMedia,
	}, s.backup)
}

func conflict(format string, args ...any) error {
	return huma.Error409Conflict(fmt.Sprintf(format, args...))
}

// reshape commits a change of topology. If another change got in first, it applies this one again to
// the new topology. id is the [changeID], or zero.
func (s *Server) reshape(ctx context.Context, id uint64, why string, change func(topology.Topology) (topology.Topology, error)) (topology.Topology, error) {
	for {
		from := s.cfg.FleetConfig().Topology
		to, err := change(from)
		if err != nil {
			return from, conflict("%v", err)
		}
		err = s.do(ctx, fleet.Command{ID: id, Change: fleet.NewReshape(from, to, why)})
		if refusal, ok := errors.AsType[*fleet.Refusal](err); !ok || refusal.Ground != fleet.Conflict {
			return to, err
		}
	}
}

// refuseRunning returns an error if any of the named nodes answers. It catches an operator who wrongly
// thinks that a node is dead.
func (s *Server) refuseRunning(ctx context.Context, remedy string, names ...string) error {
	for _, n := range s.cluster(ctx).Nodes {
		if n.Reachable && slices.Contains(names, n.Name) {
			return conflict("node %q is running: %s", n.Name, remedy)
		}
	}
	return nil
}

func (s *Server) addNode(ctx context.Context, in *body[api.JoinRequest]) (*body[api.Admission], error) {
	n, t := in.Body, s.cfg.FleetConfig().Topology
	if id := s.cfg.Admin.Cluster(); n.Cluster != id {
		return nil, conflict("the authority is of cluster %s, and this is %s: use the authority.json from this cluster's init or latest restore", n.Cluster, id)
	}
	mustBeStopped := []string{n.Name, n.Replaces}
	if n.Stolen {
		mustBeStopped = nil
	}
	if err := s.refuseRunning(ctx, "a new node needs a new name, and only a dead or stolen one is replaced", mustBeStopped...); err != nil {
		return nil, err
	}
	dead, err := t.Named(n.Replaces)
	replacing := err == nil
	if replacing {
		n.Mesh, n.Gateway, n.API = cmp.Or(n.Mesh, dead.Mesh), cmp.Or(n.Gateway, dead.Gateway), cmp.Or(n.API, dead.API)
		n.Zone = cmp.Or(n.Zone, dead.Zone)
	}
	// An operator whose first try lost its answer, or the identity, may ask again.
	if added, err := t.Named(n.Name); err == nil && !replacing && n.Describes(added.Site) {
		return reply(api.Admission{Node: added.ID, Topology: t, Format: int(format.Current)}, s.do(ctx, fleet.Command{Change: &fleet.Ordering{Note: fmt.Sprintf("asked again for the identity of node %q", n.Name)}}))
	}
	if n.Replaces == "" {
		t, err = s.reshape(ctx, 0, fmt.Sprintf("added node %q", n.Name),
			func(t topology.Topology) (topology.Topology, error) { return t.Add(n.Site) })
	} else {
		t, err = s.reshape(ctx, 0, fmt.Sprintf("replaced node %q with %q", n.Replaces, n.Name),
			func(t topology.Topology) (topology.Topology, error) { return t.Replace(n.Replaces, n.Site) })
	}
	return reply(api.Admission{Node: topology.NodeID(len(t.Nodes)), Topology: t, Format: int(format.Current)}, err)
}

func (s *Server) drainNode(ctx context.Context, in *nodePath) (*struct{}, error) {
	_, err := s.reshape(ctx, changeID(ctx, "drain", in.Name), fmt.Sprintf("began to drain node %q", in.Name),
		func(t topology.Topology) (topology.Topology, error) { return t.Drain(in.Name) })
	return nil, err
}

func (s *Server) removeNode(ctx context.Context, in *nodePath) (*struct{}, error) {
	// A node that is already removed is no error. A node that is asked to remove itself may stop
	// before it answers, and the client then asks the next.
	t := s.cfg.FleetConfig().Topology
	if _, err := t.Named(in.Name); err != nil && slices.ContainsFunc(t.Nodes, func(n topology.Node) bool { return n.Name == in.Name }) {
		return nil, nil
	}
	_, err := s.reshape(ctx, 0, fmt.Sprintf("removed node %q", in.Name), func(t topology.Topology) (topology.Topology, error) {
		next, err := t.Remove(in.Name)
		return next, cmp.Or(err, s.checkHandedOver(ctx, t, in.Name))
	})
	return nil, err
}

// checkHandedOver fails while an heir is taking a seat over from a node. One that is down
// already counts as a failed seat, and the others refill it when it returns.
func (s *Server) checkHandedOver(ctx context.Context, t topology.Topology, name string) error {
	for _, move := range t.SeatMoves {
		taking := func(g api.Group) bool {
			return g.ID == int(move.Group) && slices.ContainsFunc(g.Seats, func(seat api.Seat) bool {
				return seat.Node == int(move.Heir) && seat.State != api.SeatUnknown && !seat.CaughtUp()
			})
		}
		if leaver, _ := t.Node(move.Leaver); leaver.Name == name && slices.ContainsFunc(s.cluster(ctx).Groups, taking) {
			heir, _ := t.Node(move.Heir)
			return fmt.Errorf("node %q is still handing its seat of %v to %q: wait for that, or replace it if it is dead", name, move.Group, heir.Name)
		}
	}
	return nil
}

func (s *Server) decide(ctx context.Context, in *body[api.Decision]) (*body[api.DecisionResult], error) {
	stolen := each(in.Body.Stolen, func(id int) topology.NodeID { return topology.NodeID(id) })
	s.cfg.Admin.ShutOut(stolen) // first, so that none can offer a config
	if s.cfg.FleetConfig() == nil {
		if err := s.fillEmptyDisk(ctx, in.Body); err != nil {
			return nil, err
		}
	}
	t, d := s.cfg.FleetConfig().Topology, multiraft.Decision{Stopped: stolen, AcceptLoss: in.Body.AcceptLoss, Time: unit.FromTime(in.Body.Time)}
	for _, name := range in.Body.Stopped {
		n, err := t.Named(name)
		if err != nil {
			return nil, invalid("%v", err)
		}
		d.Stopped = append(d.Stopped, n.ID)
	}
	if d.Time <= 0 {
		return nil, invalid("a decision needs a time: give the one from /v1/cluster")
	}
	if len(d.Stopped) == 0 && !d.AcceptLoss {
		return nil, invalid("that decides nothing: name the nodes that are stopped, or accept the loss")
	}
	if err := s.refuseRunning(ctx, "name only those that are stopped", in.Body.Stopped...); err != nil {
		return nil, err
	}
	text, gap := fmt.Sprintf("declared nodes %q stopped; accepted the loss of saved data: %v", in.Body.Stopped, d.AcceptLoss), in.Body.PossibleGap()
	if gap != "" {
		text += "; " + gap
	}
	err := s.cfg.Admin.Decide(d, fleetserver.Note{ID: uint64(d.Time), Actor: caller(ctx).Name, Text: text})
	self, _ := t.Node(s.cfg.Self)
	return reply(api.DecisionResult{Nodes: []string{self.Name}, PossibleGap: gap}, err)
}

// fillEmptyDisk gets this node a fleet config though fewer than three offer one. Its groups then need the loss accepted too.
func (s *Server) fillEmptyDisk(ctx context.Context, d api.Decision) error {
	if !d.AcceptLoss {
		return errors.New("this node's disk is empty, and fewer than three others offer it a fleet config: start another, or accept the loss")
	}
	if len(d.Members) == 0 {
		return invalid("this node's disk is empty, so it cannot tell a member from a retired node: give the ids of the cluster's nodes as members")
	}
	members := each(d.Members, func(id int) topology.NodeID { return topology.NodeID(id) })
	ctx, cancel := context.WithTimeout(ctx, survivorsTimeout)
	defer cancel()
	return s.cfg.Admin.TakeSurvivorsConfig(ctx, members)
}

func (s *Server) backup(ctx context.Context, since *body[api.EarlierBackup]) (*huma.StreamResponse, error) {
	for _, r := range s.read(ctx, s.cfg.FleetConfig().Topology, longSummaryTimeout) {
		if !r.Heard {
			return nil, fmt.Errorf("%v has no leader, and a backup needs every group", topology.GroupID(r.Shard))
		}
	}
	note := func(action string) error {
		ctx, cancel := context.WithTimeout(ctx, defaultTimeout)
		defer cancel()
		return s.do(ctx, fleet.Command{Change: &fleet.Ordering{Note: action}})
	}
	if err := note("began a backup"); err != nil {
		return nil, err
	}
	return &huma.StreamResponse{Body: func(h huma.Context) {
		_, w := humago.Unwrap(h)
		w.Header().Set("Content-Type", zipMedia)
		digest, err := s.cfg.Admin.Backup(ctx, since.Body, &downloader{ctx: ctx, w: w})
		if err == nil {
			err = note(api.BackupFinished(digest))
		}
		if err != nil {
			s.cfg.Log.Warn("a backup broke off", "error", err)
			panic(http.ErrAbortHandler)
		}
	}}, nil
}
