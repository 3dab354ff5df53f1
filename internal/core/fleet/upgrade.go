package fleet

import (
	"fmt"

	"prearm/internal/core/format"
)

// upgrade commits the cluster to a format. Each node then writes and speaks it as soon
// as it has the new config, and each shard from the next entry that such a node proposes.
func (s *State) upgrade(to format.Number) (string, *Refusal) {
	from := s.Config.Format
	switch {
	case to == from:
		return "", nil
	case to < from:
		return "", refuse(Conflict, "the cluster has committed to format %d, and cannot go back to %d: restore a backup from before that", from, to)
	}
	s.Config = s.Config.next()
	s.Config.Format = to
	return fmt.Sprintf("committed the upgrade from format %d to %d", from, to), nil
}
