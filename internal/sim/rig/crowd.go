package rig

import (
	"math"
	"strconv"

	"prearm/internal/sim/proc"
)

// niceStep is the factor by which Linux's scheduler lowers a process's weight for each step of niceness.
const niceStep = 1.25

// A crowd is the busy processes on one node's cores.
type crowd struct {
	share float64
	loops []*proc.Process
}

// Crowd has busy processes take a share of a node's cores, or with zero ends
// them. The node must have cores of its own.
func (c *Cluster) Crowd(node int, share float64) error {
	n := c.Nodes[node]
	if share == n.crowd.share {
		return nil
	}
	n.crowd.stopLoops()
	n.crowd.share = share
	for _, core := range n.command.Cores {
		for _, nice := range nicenesses(share) {
			loop, err := proc.Start(proc.Command{
				Path: "nice", Args: []string{"-n", strconv.Itoa(nice), "sh", "-c", "while :; do :; done"},
				Log: n.command.Log, Cores: []int{core},
			})
			if err != nil {
				return err
			}
			n.crowd.loops = append(n.crowd.loops, loop)
		}
	}
	return nil
}

func (c *crowd) stopLoops() {
	for _, loop := range c.loops {
		loop.Kill()
	}
	*c = crowd{}
}

// nicenesses returns the niceness of each busy process that it takes to win a
// share of one core from one busy thread. Three quarters takes three of niceness 0.
func nicenesses(share float64) (levels []int) {
	const leastWeight = 0.02 // that of niceness 18
	for weight := share / (1 - share); weight >= leastWeight; weight-- {
		levels = append(levels, int(math.Round(-math.Log(min(weight, 1))/math.Log(niceStep))))
	}
	return levels
}
