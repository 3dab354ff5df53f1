package node

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"

	"prearm/protocol/unit"
)

func (n *Node) metrics() []prometheus.Collector {
	gauge := func(name, help string, read func() float64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Namespace: "prearm", Name: name, Help: help}, read)
	}
	counter := func(name, help string, read func() uint64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts{Namespace: "prearm", Name: name, Help: help},
			func() float64 { return float64(read()) })
	}
	return []prometheus.Collector{
		gauge("disk_free_bytes", "Room left for the data folder.", n.diskFree),
		gauge("clock_offset_seconds", "How far this node's wall clock is ahead of cluster time.", n.clockOffset),
		gauge("mesh_detours", "Peers that this node reaches only through another, because a link is broken.",
			func() float64 { return float64(n.mesh.Detours()) }),
		counter("mesh_refused_connections_total", "Connections to the mesh port from strangers and removed nodes.",
			func() uint64 { return n.mesh.Stats().Refused }),
		counter("mesh_refused_calls_total", "Calls between nodes that found too many in flight.",
			func() uint64 { return n.mesh.Stats().Busy }),
		counter("api_closed_connections_total", "Connections with no token that were closed to make room for newer ones.", n.door.Closed),
		counter("api_refused_homes_total", "Homes' TLS handshakes that were refused, because too many came at once.", n.door.Refused),
		counter("mesh_resets_total", "Connections that a peer ended.", func() uint64 { return n.mesh.Stats().Resets }),
	}
}

// diskRoom returns the bytes left for the data folder, or nil if the file system does not say.
func (n *Node) diskRoom() *uint64 {
	usage, err := n.folder.Disk.GetDiskUsage(n.folder.Dir)
	if err != nil {
		return nil
	}
	return &usage.AvailBytes
}

func (n *Node) diskFree() float64 {
	if room := n.diskRoom(); room != nil {
		return float64(*room)
	}
	return math.NaN()
}

func (n *Node) clockOffset() float64 {
	now := n.mesh.Time()
	if now == 0 {
		return math.NaN()
	}
	return unit.FromTime(n.cfg.World.Clock.Wall()).Sub(now).Seconds()
}
