package mesh

import (
	"slices"
	"time"
)

// callerSilence is how long a peer's own connection may lack its pings before the peer is taken to have no way in.
const callerSilence = 5 * PingInterval

// Calling reports whether a node's own calls have lately come in. One that is [Mesh.Reachable] may
// still be unable to call, since each node calls over a connection of its own.
func (m *Mesh) Calling(node NodeID) bool {
	if node == m.self || m.Arriving(node) {
		return true
	}
	m.mu.RLock()
	defer m.mu.RUnlock()
	return slices.ContainsFunc(m.inbounds, func(in *inbound) bool {
		at := in.lastCall.Load()
		return in.peer == node && at != nil && time.Since(*at) < callerSilence
	})
}
