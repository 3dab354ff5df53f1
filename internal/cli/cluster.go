package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/node/bootstrap"
	"prearm/internal/sys/command"
)

func clusterCommand() *cobra.Command {
	return command.Group("cluster", "Add, drain, remove, replace and upgrade nodes",
		addCommand(), drainCommand(), removeCommand(), callHomesCommand(), replaceCommand(), commitUpgradeCommand(), decideCommand(), plansEndCommand(), skipCommand(), browserRootCommand())
}

// joinFlags are the flags that cluster add and cluster replace share.
type joinFlags struct {
	api.JoinRequest
	cmd *cobra.Command
	out string
}

func newJoinFlags(cmd *cobra.Command) *joinFlags {
	j, flags := &joinFlags{cmd: cmd}, cmd.Flags()
	flags.StringVar(&j.Mesh, "mesh", "", "the `HOST:PORT` at which nodes reach the new node")
	flags.StringVar(&j.Gateway, "gateway", "", "the `HOST:PORT` at which devices reach it, over UDP")
	flags.StringVar(&j.API, "api", "", "the `HOST:PORT` at which operators reach it")
	flags.StringVar(&j.Zone, "zone", "", "the `NAME` of its zone, if the cluster's nodes have zones")
	// --stolen has the fleet give up what the old machine knew, and send its reports again. It is off because that is work
	// for every home, which a plain failure does not need. Turn it on if the machine or its files may be in other hands.
	// See journal/envelope.md.
	flags.BoolVar(&j.Stolen, "stolen", false, "someone else has the machine that this one replaces, or a copy of its files")
	outFlag(cmd, &j.out)
	return j
}

func addCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME --mesh HOST:PORT --gateway HOST:PORT --api HOST:PORT --out DIR",
		Short: "Add a node, and write its folder",
		Long:  "Add a node, and write its folder. Once it is started, seats move to it a few at a time.",
		Args:  cobra.ExactArgs(1),
	}
	j := newJoinFlags(cmd)
	return byAuthority(command.MustGive(cmd, "mesh", "gateway", "api"), func(s session, args []string) error {
		j.Name = args[0]
		return j.join(s)
	})
}

func replaceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replace NAME --out DIR",
		Short: "Shut out a dead machine for good, and write the folder of its successor",
		Long: `Shut out a dead machine for good, and write the folder of its successor, which has
the same name, addresses and zone unless others are given.

With --stolen the machine may still be running, and every secret that it held is
destroyed. Follow docs/guides/stolen-node.md.

A node that has lost only its data needs none of this: start it with an empty folder.`,
		Args: cobra.ExactArgs(1),
	}
	j := newJoinFlags(cmd)
	cmd.Flags().StringVar(&j.Name, "name", "", "the new node's `NAME`")
	return byAuthority(cmd, func(s session, args []string) error {
		j.Replaces, j.Name = args[0], cmp.Or(j.Name, args[0])
		return j.join(s)
	})
}

func (j *joinFlags) join(s session) error {
	if err := bootstrap.CheckNewcomer(vfs.Default, j.out, j.Name); err != nil {
		return err
	}
	change, err := s.authority.Admit(s.ctx, s.Client, j.JoinRequest, vfs.Default, j.out)
	if err != nil {
		return err
	}
	editProfile(j.cmd, change)
	return s.show(change, func(t table) {
		printChange(t, change)
		t.line("%s is node %d. Copy its folder to its machine, and start it:", j.Name, change.Added.ID)
		printStart(t, j.out, j.Name)
	})
}

func printChange(t table, c bootstrap.Change) {
	t.line("The authority signed directory %d, and a majority of the fleet group holds it. Homes are to use:", c.Serial)
	t.row("", "node", "name", "gateway", "api")
	for _, n := range c.Kept {
		t.row("", n.ID, n.Name, n.UDP, n.HTTPS)
	}
	if n := c.Added; n != nil {
		t.row("added", n.ID, n.Name, n.UDP, n.HTTPS)
	}
	if n := c.Removed; n != nil {
		t.line("They are no longer to use node %d, %s, at %s.", n.ID, n.Name, n.UDP)
	}
}

// editProfile keeps the profile's addresses in step with the cluster. The change
// to the cluster has been made, so failing at this is only worth a warning.
func editProfile(cmd *cobra.Command, change bootstrap.Change) {
	profile, err := client.LoadProfile(profilePath(cmd))
	if err == nil {
		if n := change.Removed; n != nil {
			profile.Nodes = slices.DeleteFunc(profile.Nodes, func(address string) bool { return address == n.HTTPS })
		}
		if n := change.Added; n != nil && !slices.Contains(profile.Nodes, n.HTTPS) {
			profile.Nodes = append(profile.Nodes, n.HTTPS)
		}
		err = profile.Save(profilePath(cmd))
	}
	if err != nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "The profile's list of nodes is out of date: %v\n", err)
	}
}

func drainCommand() *cobra.Command {
	return byAuthority(&cobra.Command{
		Use:   "drain NAME",
		Short: "Move a node's seats to the other nodes",
		Long:  "Move a node's seats to the other nodes, and wait until that is done. It goes on if you stop waiting.",
		Args:  cobra.ExactArgs(1),
	}, func(s session, args []string) error {
		if err := s.DrainNode(s.ctx, args[0]); err != nil {
			return err
		}
		tell := s.progress("waiting: %s holds %d seats, and %d elsewhere are moving or out of reach")
		for {
			cluster, err := s.Seats(s.ctx)
			if err != nil {
				return err
			}
			n := nodeNamed(cluster, args[0])
			held, unsettled := seatsLeft(cluster, n.ID)
			if held+unsettled == 0 {
				return s.show(n, func(t table) {
					t.line("%s holds no seats. Shut it out with: prearm cluster remove %[1]s", args[0])
				})
			}
			tell(args[0], held, unsettled)
			time.Sleep(250 * time.Millisecond)
		}
	})
}

func nodeNamed(c api.Cluster, name string) api.Node {
	if i := slices.IndexFunc(c.Nodes, func(n api.Node) bool { return n.Name == name }); i >= 0 {
		return c.Nodes[i]
	}
	return api.Node{ID: -1, Name: name}
}

func seatsLeft(c api.Cluster, id int) (held, unsettled int) {
	for _, g := range c.Groups {
		for _, seat := range g.Seats {
			if seat.Node == id {
				held++
			} else if seat.State != api.SeatLeading && seat.State != api.SeatFollowing {
				unsettled++
			}
		}
	}
	return held, unsettled
}

func removeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove NAME",
		Short: "Shut out a drained node for good",
		Long: `Shut out a drained node for good. It stops, and so does its gateway: devices that
were given that address go on to their other ones.`,
		Args: cobra.ExactArgs(1),
	}
	return byAuthority(cmd, func(s session, args []string) error {
		change, err := s.authority.Dismiss(s.ctx, s.Client, args[0])
		if err != nil {
			return err
		}
		editProfile(cmd, change)
		return s.show(change, func(t table) {
			printChange(t, change)
			t.line("%s is removed. Its data folder holds a secret that is good for 12 hours more: wipe it.", args[0])
		})
	})
}

func callHomesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "call-homes SERIAL",
		Short: "Win back homes that hold another restore's directory",
		Long: `Win back homes that hold another restore's directory, as after you go back to an
earlier restore, or make one on a machine with a fast clock. prearm status gives
the serial. Stop the other restore's nodes first: homes never believe them again.`,
		Args: cobra.ExactArgs(1),
	}
	return byAuthority(cmd, func(s session, args []string) error {
		held, err := strconv.ParseUint(args[0], 10, 64)
		if err != nil {
			return fmt.Errorf("%q is no serial: give the number that prearm status shows", args[0])
		}
		change, err := s.authority.CallHomes(s.ctx, s.Client, held)
		if err != nil {
			return err
		}
		return s.show(change, func(t table) {
			t.line("Signed directory %d. Homes take it as they next try the nodes.", change.Serial)
			t.line("The time since this cluster was restored now counts as forgotten: confirm the older tokens and the roster, set the contract, and declare what was sold.")
		})
	})
}

func decideCommand() *cobra.Command {
	var d api.Decision
	var audit string
	cmd := &cobra.Command{
		Use:   "decide --stopped NAME",
		Short: "Tell nodes that are waiting for another to go on without it",
		Long: `Tell nodes that are waiting for another to go on without it.

After a restart that no leader outlived, such as a loss of power, nodes wait until
all five disks of a group have answered: the missing one might hold the only copy
of something saved. prearm status says who waits for whom. If a node will not be
back soon, make sure that it is off, and not merely paused or cut off, and name it.

Nothing saved is lost while the stopped nodes and the old, empty or damaged disks
number two at most. Beyond that the nodes still wait, unless you add --accept-loss.
The fleet then begins a new epoch: for about a lease no share is raised and no loan
is made. A stopped node that comes back later sets aside whatever the others went on
without. The nodes cannot see that a whole disk was put back from an older copy, so
count such a disk yourself.

If three machines are gone with their identities, see prearm recover.`,
	}
	cmd.Flags().StringSliceVar(&d.Stopped, "stopped", nil, "the `NAME` of a node that is certainly not running; may be repeated")
	// --accept-loss brings back a group that has lost most of its disks. It is off because saved reports may be lost by
	// it. Turn it on only when those disks are gone for good. See journal/disasters.md.
	cmd.Flags().BoolVar(&d.AcceptLoss, "accept-loss", false, "go on from the best disk left, even if saved reports are lost")
	cmd.Flags().StringVar(&audit, "audit", "", "shut out any node that this `FILE`, from prearm audit copy, shows as stolen")
	return byAuthority(cmd, func(s session, _ []string) error {
		told, err := s.decide(d, audit)
		if err != nil {
			return err
		}
		return s.show(told, func(t table) {
			t.line("Told %s. See prearm status for whether anything still waits.", strings.Join(told.Nodes, ", "))
			if told.PossibleGap != "" {
				t.line("Note that %s. If so, run prearm device confirm --audit, and check the statements since.", told.PossibleGap)
			}
			if d.AcceptLoss && audit == "" {
				t.line("With no --audit, a node whose theft was lost is a member again, until prearm device confirm --audit shuts it out.")
			}
			if d.AcceptLoss {
				t.line("If status then says roster_unconfirmed, run prearm device confirm. If your token is refused too, the fleet group has lost entries: first name the tokens in prearm token confirm, beginning with the meter's.")
			}
		})
	})
}

func browserRootCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "browser-ca",
		Short: "Print a certificate for browsers to trust, good for the profile's nodes and for two years",
	}
	return byAuthority(cmd, func(s session, _ []string) error {
		profile, err := client.LoadProfile(profilePath(cmd))
		if err != nil {
			return err
		}
		certificate, err := s.authority.BrowserRoot(profile.Nodes)
		if err != nil {
			return err
		}
		return s.show(map[string]string{"certificate": certificate}, func(t table) { fmt.Fprint(t, certificate) })
	})
}
