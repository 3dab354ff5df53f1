package shardserver

import (
	"context"
	"errors"

	"prearm/api/topology"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

const methodAdmissions = "shard/admissions"

// Admissions returns those of some of a shard's devices. It commits nothing, since a stale
// answer costs no more than a handshake whose check-ins the shard will refuse.
func (s *Server) Admissions(ctx context.Context, id shard.ID, devices []checkin.DeviceID) ([]roster.Admission, error) {
	reply, err := s.cfg.Host.AskLeader(ctx, topology.GroupID(id), methodAdmissions, wire.List(nil, devices, wire.Fixed))
	if err != nil {
		return nil, err
	}
	admissions := make([]roster.Admission, len(devices))
	r := wire.NewReader(reply)
	for i := range admissions {
		admissions[i] = roster.ReadAdmission(&r)
	}
	return admissions, r.End()
}

func serveAdmissions(ctx context.Context, s *proposer, request []byte) (reply []byte, err error) {
	r := wire.NewReader(request)
	n := r.UpTo(MaxPage)
	err = s.read(ctx, func(state *shard.Shard) {
		for range n {
			reply = state.Roster().Admission(checkin.DeviceID(r.Fixed())).Append(reply)
		}
	})
	return reply, errors.Join(err, r.End())
}
