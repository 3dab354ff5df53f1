package rig

import (
	"errors"
	"sync"

	"prearm/internal/sim/scenario"
)

// BecomeIdeal stops every node, and starts package ideal in its place, on the same port and cores.
// Faults can then signal it as they would the node.
func (c *Cluster) BecomeIdeal(terms scenario.Contract) error {
	errs := make([]error, len(c.Nodes))
	var all sync.WaitGroup
	for i, n := range c.Nodes {
		n.command.Args = []string{
			"sim", "ideal", "--data", n.data, "--listen", n.Site.Gateway,
			"--lease", terms.Lease.String(), "--sustain", terms.Sustain.String(),
		}
		all.Go(func() {
			n.Kill()
			errs[i] = n.Start()
		})
	}
	all.Wait()
	return errors.Join(errs...)
}
