package rig

import (
	"errors"
	"sync"
	"time"

	"prearm/internal/core/storm"
	"prearm/internal/sim/scenario"
)

// idealWork is what a home's report and acknowledgement cost the ideal on loopback, with some slack.
const idealWork = 16 * time.Microsecond

// BecomeIdeal stops every node, and starts package ideal in its place, on the same port and cores.
// Faults can then signal it as they would the node.
func (c *Cluster) BecomeIdeal(terms scenario.Contract, devices int) error {
	errs := make([]error, len(c.Nodes))
	var all sync.WaitGroup
	for i, n := range c.Nodes {
		// Homes that resent before it had answered them all would only slow it, and it would be no floor.
		answering := time.Duration(devices) * idealWork / time.Duration(len(c.Nodes)*max(len(n.command.Cores), 1))
		n.command.Args = []string{
			"sim", "ideal", "--data", n.data, "--listen", n.Site.Gateway,
			"--lease", terms.Lease.String(), "--sustain", terms.Sustain.String(),
			"--resend", max(answering, storm.MinResendDelay).String(),
		}
		all.Go(func() {
			n.Kill()
			errs[i] = n.Start()
		})
	}
	all.Wait()
	return errors.Join(errs...)
}
