package health

import (
	"prearm/api"
	"prearm/internal/core/fleet"
)

// emptyDiskWarnings names the nodes that run with no fleet config. To the others' seats they seem not to answer.
func emptyDiskWarnings(c *fleet.Config, nodes Nodes) (w Warnings) {
	for _, n := range c.Topology.Members() {
		if nodes[n.ID].Empty {
			w.Add("empty_disk", api.Degraded, "", "Start three nodes that have their disks. If only two are left, see prearm cluster decide --accept-loss.",
				"Node %s has an empty disk, and waits for three others to give it the fleet config.", n.Name)
			w.About(n.Name)
		}
	}
	return w
}

// SpareDisk is how many bytes a node should have free. PrearmDiskLow has the same number.
const SpareDisk = 5e9

// roomWarnings tells of disks that are filling, and warns at once of those that are nearly full.
func roomWarnings(f Facts) (w Warnings) {
	for _, n := range f.Config.Topology.Members() {
		if free := f.Nodes[n.ID].DiskFree; free != nil && *free < SpareDisk {
			severity := api.Notice
			if *free < f.LowDisk {
				severity = api.Degraded
			}
			w.Add("disk_low", severity, "", "Grow the volume, or use prearm retention export. A node whose disk is full stops.",
				"Node %s has %d MB of disk left.", n.Name, *free/1e6)
			w.About(n.Name)
		}
	}
	return w
}
