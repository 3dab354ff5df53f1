package health

import (
	"strings"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/protocol/unit"
)

// directoryWarnings warns if the signed directory does not match the topology. That happens if adding
// or removing a node was cut short before the authority signed.
func directoryWarnings(c *fleet.Config) []api.Warning {
	const ifStolen = " If the node that was replaced is stolen, give --stolen again: until then its secrets are good, and homes know of no theft."
	var w Warnings
	listed, err := c.Keys.OpenDirectory()
	if err != nil {
		return nil
	}
	for _, n := range c.Topology.Nodes {
		switch removed, signed := n.State == topology.Removed, listed.Node(uint16(n.ID)) != nil; {
		case removed && signed:
			w.Add("directory_stale", api.Degraded, "", "Repeat prearm cluster remove, or prearm cluster replace."+ifStolen,
				"Homes still believe node %d (%s), which has been removed.", n.ID, n.Name)
			w.About(n.Name)
		case !removed && !signed:
			w.Add("directory_stale", api.Degraded, "", "Repeat prearm cluster add or replace, with the same name and addresses."+ifStolen,
				"The authority has not signed for node %s, so it serves no home.", n.Name)
			w.About(n.Name)
		}
	}
	return w
}

func barWarnings(c *fleet.Config) (w Warnings) {
	if len(c.Barred) > 0 {
		w.Add("barred_devices", api.Notice, "", "Once the bug is mended, run prearm device unbar for each.",
			"Barred devices get no plan and save no report: %v.", c.Barred)
	}
	return w
}

func unconfirmedWarnings(c *fleet.Config) (w Warnings) {
	if c.RosterUnconfirmed {
		w.Add("roster_unconfirmed", api.Degraded, "", "Run prearm device confirm, with --audit and your copy of the old audit log.",
			"A restore or an accepted loss may have forgotten that some devices were revoked.")
	}
	var names []string
	for _, t := range c.Tokens {
		if t.Unconfirmed {
			names = append(names, t.Name)
		}
	}
	if names != nil {
		w.Add("tokens_unconfirmed", api.Notice, "", "Run prearm token confirm for those that had not been revoked, the meter's first, and revoke the rest.",
			"These tokens are from before a restore or an accepted loss, and are refused: %s.", strings.Join(names, ", "))
	}
	return w
}

// tokenWarnings tells of the tokens that will soon expire, and of those that have.
func tokenWarnings(tokens []fleet.Token, now unit.UTC) (w Warnings) {
	const remedy = "If it is still needed, give its user a new one from prearm token create. Then revoke it."
	for _, t := range tokens {
		switch {
		case now >= t.Expires:
			w.Add("token_expired", api.Notice, "", remedy, "Token %s expired at %v.", t.Name, t.Expires)
			w.About(t.Name)
		case t.EndsSoon(now):
			w.Add("token_expiring", api.Notice, "", remedy, "Token %s expires at %v.", t.Name, t.Expires)
			w.About(t.Name)
		}
	}
	return w
}
