package shardserver

import (
	"context"
	"errors"

	"prearm/api/topology"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

const methodPublicKeys = "shard/public-keys"

// PublicKeys returns the keys that some of a shard's devices were enrolled with:
// zero for one that is unknown or revoked. It commits nothing, since a stale
// answer costs no more than a handshake whose check-ins the shard will refuse.
func (s *Server) PublicKeys(ctx context.Context, id shard.ID, devices []checkin.DeviceID) ([]checkin.PublicKey, error) {
	reply, err := s.cfg.Host.AskLeader(ctx, topology.GroupID(id), methodPublicKeys, wire.List(nil, devices, wire.Fixed))
	if err != nil {
		return nil, err
	}
	keys := make([]checkin.PublicKey, len(devices))
	r := wire.NewReader(reply)
	for i := range keys {
		copy(keys[i][:], r.Take(len(keys[i])))
	}
	return keys, r.End()
}

func servePublicKeys(ctx context.Context, s *proposer, request []byte) (reply []byte, err error) {
	r := wire.NewReader(request)
	n := r.UpTo(MaxPage)
	err = s.read(ctx, func(state *shard.Shard) {
		for range n {
			key := state.PublicKey(checkin.DeviceID(r.Fixed()))
			reply = append(reply, key[:]...)
		}
	})
	return reply, errors.Join(err, r.End())
}
