package cli

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/node/bootstrap"
	"prearm/internal/sim/history"
	"prearm/internal/sim/host"
	"prearm/internal/sim/multihost"
	"prearm/internal/sim/rig"
	"prearm/internal/sim/run"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/clock"
	"prearm/internal/sys/command"
)

// These commands play one scenario on many machines. internal/sim/multihost/README.md has the procedure.

func simInitCommand() *cobra.Command {
	var (
		f        scenarioFlags
		machines []string
		port     int
		out      string
	)
	cmd := &cobra.Command{
		Use:   "init SCENARIO --machines HOSTS --out DIR",
		Short: "Found a scenario's cluster for separate machines",
		Long: `Do what prearm init does, with the scenario's regions and contract. Node N is
called node-N, and listens on three ports from PORT + 3N: mesh, gateway and API.`,
		Example: "  prearm sim init scenarios/storm.yaml --machines a,b,c,d,e --out cluster",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := f.load(cmd, args[0])
			if err != nil {
				return err
			}
			if len(machines) != s.Cluster.Nodes {
				return fmt.Errorf("the scenario has %d nodes and --machines names %d: give one for each", s.Cluster.Nodes, len(machines))
			}
			sites := make([]topology.Site, len(machines))
			for n, machine := range machines {
				addr := func(i int) string { return net.JoinHostPort(machine, strconv.Itoa(port+3*n+i)) }
				sites[n] = topology.Site{Name: rig.NodeName(n), Mesh: addr(0), Gateway: addr(1), API: addr(2)}
			}
			return bootstrap.Init(rig.Spec(s, sites), out)
		},
	}
	f.add(cmd.Flags())
	cmd.Flags().StringSliceVar(&machines, "machines", nil, "the nodes' `HOSTS`, as names or addresses with commas between")
	cmd.Flags().IntVar(&port, "port", 7400, "the first port")
	cmd.Flags().StringVar(&out, "out", "", "the `DIR` for the nodes' folders and the operator's profile")
	return command.MustGive(cmd, "machines", "out")
}

func simObserveCommand() *cobra.Command {
	var (
		f               scenarioFlags
		r               run.Remote
		profile, listen string
		quotaGB         int64
		recovery        bool
	)
	cmd := &cobra.Command{
		Use:   "observe SCENARIO --profile FILE --out DIR",
		Short: "Conduct a scenario on a running cluster, for hosts on other machines",
		Long: `Wait for the hosts (prearm sim join) to arm the fleet, choose time zero, be the
reference meter, poll the capacity, gather the histories and judge them. Faults
that strike nodes are announced, for you to apply. Exits as sim run does.`,
		Example: "  prearm sim observe scenarios/storm.yaml --profile profile.json --hosts 990 --listen :7390 --out run",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := f.load(cmd, args[0])
			if err != nil {
				return err
			}
			if len(s.Growth) > 0 {
				return fmt.Errorf("%s has growth, which is played only on one machine: use prearm sim run", s.Name)
			}
			if r.Hosts < 1 || r.Hosts > min(10_000, s.Devices()) {
				return fmt.Errorf("--hosts %d: give 1 to %d", r.Hosts, min(10_000, s.Devices()))
			}
			if r.Profile, err = client.LoadProfile(profile); err != nil {
				return err
			}
			if r.Profile, err = empowerForMeterFaults(cmd, s, r.Profile); err != nil {
				return err
			}
			if r.Listener, err = net.Listen("tcp", listen); err != nil {
				return fmt.Errorf("--listen: %w", err)
			}
			defer r.Listener.Close()
			r.Quota, r.Chatter = quotaGB*1e9, cmd.ErrOrStderr()
			if err := run.Observe(cmd.Context(), s, r); err != nil {
				return err
			}
			if r.Ideal {
				return measureIdealRun(cmd, r.Out)
			}
			return judgeRun(cmd, r.Out, recovery)
		},
	}
	flags := cmd.Flags()
	f.add(flags)
	flags.StringVar(&profile, "profile", "", "the operator's profile `FILE`")
	flags.String("authority", "", "for meter faults, the cluster's authority `FILE` (default $PREARM_AUTHORITY)")
	flags.StringVar(&listen, "listen", ":7390", "the `HOST:PORT` at which the hosts join")
	flags.StringVar((*string)(&r.Out), "out", "", "the `DIR` for the results")
	flags.IntVar(&r.Hosts, "hosts", 1, "how many hosts share the devices")
	flags.DurationVar(&r.Notice, "notice", 5*time.Second, "the time from being armed until time zero")
	flags.TimeVar(&r.Zero, "zero", time.Time{}, []string{time.RFC3339}, "fix time zero, as in 2027-01-04T12:00:00Z, and give up if the fleet is not armed --notice before")
	// --expect-recovery and --ideal are off for the reasons that sim_run.go gives, and are turned on when it says.
	flags.BoolVar(&recovery, "expect-recovery", false, "also exit 1 unless the fleet ends re-armed, with every record settled")
	flags.Int64Var(&quotaGB, "quota", 32, "the most gigabytes of history to take in")
	flags.BoolVar(&r.Ideal, "ideal", false, "give only the waits: you will put prearm sim ideal in each node's place before time zero")
	flags.BoolVar(&r.Disks, "disks", true, "wait for prearm sim disk from every node")
	return command.MustGive(cmd, "profile", "out")
}

// empowerForMeterFaults adds the authority's powers if the observer will have to replace a recording.
func empowerForMeterFaults(cmd *cobra.Command, s *scenario.Scenario, profile client.Profile) (client.Profile, error) {
	if !slices.ContainsFunc(s.Faults, func(f scenario.Fault) bool { return f.Do.OnMeter() }) {
		return profile, nil
	}
	authority, err := loadAuthority(cmd)
	if err != nil {
		return profile, fmt.Errorf("after a meter fault the observer imports the true recording, which takes the authority: %w", err)
	}
	return authority.Empower(profile)
}

// memberFlags are those of a machine that reports to an observer.
type memberFlags struct {
	observer, profilePath string
	index, packetRate     int
}

func (f *memberFlags) command(cmd *cobra.Command, work func(*cobra.Command, client.Profile, *multihost.Member, string) error) *cobra.Command {
	cmd.Args = cobra.NoArgs
	cmd.Flags().StringVar(&f.observer, "observer", "", "the `HOST:PORT` that prearm sim observe listens on")
	cmd.Flags().StringVar(&f.profilePath, "profile", "", "the operator's profile `FILE`")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		profile, err := client.LoadProfile(f.profilePath)
		if err != nil {
			return err
		}
		member, err := multihost.Join(cmd.Context(), f.observer, profile.Token, clock.NewRuntime())
		if err != nil {
			return err
		}
		defer member.Close()
		scratch, err := os.MkdirTemp("", "prearm-host-")
		if err != nil {
			return err
		}
		if err := work(cmd, profile, member, scratch); err != nil {
			return fmt.Errorf("%w (what was recorded is in %s)", err, scratch)
		}
		return os.RemoveAll(scratch)
	}
	return command.MustGive(cmd, "observer", "profile")
}

func simJoinCommand() *cobra.Command {
	var f memberFlags
	cmd := &cobra.Command{
		Use:   "join --observer HOST:PORT --profile FILE --index N",
		Short: "Be one host of an observer's run",
		Long: `Learn the scenario, the time and time zero from the observer, play one slice of
the devices, and send it their history.`,
		Example: "  prearm sim join --observer watcher:7390 --profile profile.json --index 17",
	}
	cmd.Flags().IntVar(&f.index, "index", 0, "which slice to play, from 0")
	cmd.Flags().IntVar(&f.packetRate, "packet-rate", 0, "send at most `N` packets a second, where this machine's network drops a faster burst")
	return command.MustGive(f.command(cmd, f.join), "index")
}

func (f *memberFlags) join(cmd *cobra.Command, profile client.Profile, member *multihost.Member, scratch string) error {
	ctx, dir := cmd.Context(), history.Dir(scratch)
	cluster, err := client.New(profile)
	if err != nil {
		return err
	}
	cluster.Prefer(f.index)
	disk, err := os.Create(filepath.Join(scratch, "devices.disk"))
	if err != nil {
		return err
	}
	defer disk.Close()
	h, err := host.Start(ctx, host.Config{
		Scenario: member.Scenario, Index: f.index, Count: member.Hosts, Enroller: member.InTurn(cluster), Clock: member, PacketRate: f.packetRate,
		Listen: host.Listen, Disk: disk, History: dir, Gradually: true,
	})
	cluster.Close()
	if err != nil {
		return err
	}
	zero, err := member.AwaitZero(ctx)
	if err == nil {
		beginAt(h, zero)
		h.Wait(ctx)
	}
	if err := errors.Join(err, h.Close(), ctx.Err()); err != nil {
		return err
	}
	if err := member.RecordOffset(ctx, dir, f.index); err != nil {
		return err
	}
	return member.SendHost(ctx, dir, f.index)
}

func simAwaitCommand() *cobra.Command {
	var (
		f  memberFlags
		at time.Duration
	)
	cmd := &cobra.Command{
		Use:   "await",
		Short: "Wait until an observer's run has settled, or has reached a moment",
		Example: `  prearm sim await --observer watcher:7390 --profile profile.json --at 19.6s && kill -KILL $node
  prearm sim await --observer watcher:7390 --profile profile.json && kill $node`,
	}
	cmd.Flags().DurationVar(&at, "at", 0, "wait only until this long after time zero")
	return f.command(cmd, func(cmd *cobra.Command, _ client.Profile, member *multihost.Member, _ string) error {
		if cmd.Flags().Changed("at") {
			return member.AwaitMoment(cmd.Context(), at)
		}
		return member.AwaitSettled(cmd.Context())
	})
}

func simDiskCommand() *cobra.Command {
	var (
		f    memberFlags
		data string
	)
	cmd := &cobra.Command{
		Use:     "disk --observer HOST:PORT --profile FILE --node N --data DIR",
		Short:   "Tell an observer which reports a stopped node holds",
		Example: "  prearm sim disk --observer watcher:7390 --profile profile.json --node 3 --data node-3/data",
	}
	cmd.Flags().IntVar(&f.index, "node", 0, "the node's number, from 0")
	cmd.Flags().StringVar(&data, "data", "", "its data folder, `DIR`")
	return command.MustGive(f.command(cmd, func(cmd *cobra.Command, _ client.Profile, member *multihost.Member, scratch string) error {
		if err := run.RecordDisk(history.Dir(scratch), f.index, data); err != nil {
			return err
		}
		return member.SendDisk(cmd.Context(), history.Dir(scratch), f.index)
	}), "node", "data")
}
