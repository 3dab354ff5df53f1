package apiserver

import (
	"context"
)

// Every seat of a group writes the same bytes, so equal disks fill at the same moment, and the quorum goes with them.
const (
	// diskReserve is kept for what cannot be refused: homes' reports, and the second copy of a snapshot that is being replaced.
	diskReserve = 512 << 20
	// diskPerDevice is about ten times what enrolling a device writes.
	diskPerDevice = 4 << 10
	// lowDisk gives the warning before anything is refused.
	lowDisk = 2 * diskReserve
)

// checkDiskRoom refuses to enrol so many new devices if that could take a node's disk into its reserve.
func (s *Server) checkDiskRoom(ctx context.Context, newcomers int) error {
	if newcomers == 0 {
		return nil
	}
	statuses, needed := s.cfg.Survey(ctx), diskReserve+diskPerDevice*uint64(newcomers)
	for _, n := range s.cfg.FleetConfig().Topology.Members() {
		if free := statuses[n.ID].DiskFree; free != nil && *free < needed {
			return conflict("node %s has %d MB of disk left, and needs %d MB to enrol these devices and still save reports: "+
				"grow its volume, or use prearm retention export, and enrol again", n.Name, *free/1e6, needed/1e6)
		}
	}
	return nil
}
