package rig

import (
	"errors"
	"sync"

	"prearm/internal/sim/scenario"
)

// BecomeIdeal stops every node, and starts the ideal in its place: on the same
// port and cores, and open to the same signals.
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
