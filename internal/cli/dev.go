package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/core/format"
	"prearm/internal/node"
	"prearm/internal/node/bootstrap"
	"prearm/internal/node/bridge"
	"prearm/internal/node/nodedir"
	"prearm/internal/sim/proc"
	"prearm/internal/sys/clock"
	"prearm/internal/sys/command"
)

var devNodes = []string{"a", "b", "c", "d", "e"}

func devCommand() *cobra.Command {
	var host, product string
	region := bootstrap.RegionSpec{Name: "home", Devices: 100}
	cmd := &cobra.Command{
		Use:   "dev DIR",
		Short: "Run a lasting cluster of five nodes on this machine",
		Long: `Run five nodes in this process, until it is interrupted. The first time, it makes a
cluster in DIR with one region, named home. After that it carries on from DIR, and
ignores its flags. It uses ports 7001 to 7005, 5681 to 5685, and 8441 to 8445.

It is for trying things out: five nodes on one machine survive nothing.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			dir, err := filepath.Abs(args[0])
			if err != nil {
				return err
			}
			if _, err = os.Stat(bootstrap.ProfilePath(dir)); errors.Is(err, fs.ErrNotExist) {
				spec := devSpec(host, region)
				if spec.Contract.Product, err = loadProduct(product); err == nil {
					err = bootstrap.Init(spec, dir)
				}
			}
			if err != nil {
				return err
			}
			return runDev(cmd.Context(), dir, cmd.OutOrStdout())
		},
	}
	cmd.Flags().StringVar(&host, "host", "127.0.0.1", "the `ADDRESS` at which the nodes listen")
	cmd.Flags().StringVar(&product, "product", "static", "what is sold: a preset's `NAME`, or a file")
	cmd.Flags().Float64Var(&region.MW, "mw", 0.003, "how much is sold; one emulated battery can cover the default")
	return cmd
}

func devSpec(host string, region bootstrap.RegionSpec) bootstrap.Spec {
	spec := bootstrap.Spec{Name: "dev", Regions: []bootstrap.RegionSpec{region}}
	for i, name := range devNodes {
		at := func(firstPort int) string { return net.JoinHostPort(host, strconv.Itoa(firstPort+i)) }
		spec.Nodes = append(spec.Nodes, topology.Site{Name: name, Mesh: at(7001), Gateway: at(5681), API: at(8441)})
	}
	return spec
}

func runDev(ctx context.Context, dir string, out io.Writer) error {
	logPath := filepath.Join(dir, "nodes.log")
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	running, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	for _, name := range devNodes {
		world := node.RealWorld()
		identity, err := nodedir.LoadIdentity(world.FS, nodedir.IdentityPath(dir, name))
		if err != nil {
			return fmt.Errorf("%w; give a folder that prearm dev made, or a new one", err)
		}
		data := nodedir.DataPath(dir, name)
		if isOlderFolder(data) || beginsInBridge(data, identity.Format) {
			p, err := startApart(nodedir.IdentityPath(dir, name), data, logPath)
			if err != nil {
				return fmt.Errorf("the data folder %s: %w", data, err)
			}
			defer func() { _ = p.Stop(10 * time.Second) }() // a node can be killed at any moment
			go func() { fail(command.Broken(fmt.Errorf("node %s has stopped: %s", name, p.Epitaph()))) }()
			continue
		}
		n, err := node.Start(node.Config{Identity: identity, Data: data, World: world, Log: slog.New(slog.NewTextHandler(logFile, nil))})
		if err != nil {
			return fmt.Errorf("node %s: %w", name, err)
		}
		defer n.Close()
		go func() {
			select {
			case <-n.Failed():
				fail(command.Broken(n.Err()))
			case <-running.Done():
			}
		}()
	}
	if err := announceDev(running, dir, out); err != nil {
		return err
	}
	<-running.Done()
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("%w; see %s", context.Cause(running), logPath)
}

// startApart gives a node a process of its own, which can become the bridge, and come back at the commit of the upgrade.
func startApart(identity, data, log string) (*proc.Process, error) {
	_, missing := bridge.Path()
	self, err := os.Executable()
	if err := errors.Join(missing, err); err != nil {
		return nil, err
	}
	return proc.Start(proc.Command{Path: self, Args: []string{"node", "--identity", identity, "--data", data}, Log: log})
}

// announceDev says how to reach the cluster, once it is ready.
func announceDev(ctx context.Context, dir string, out io.Writer) error {
	profile, err := client.LoadProfile(bootstrap.ProfilePath(dir))
	if err != nil {
		return err
	}
	c, err := client.New(profile)
	if err != nil {
		return err
	}
	defer c.Close()
	var cluster api.Cluster
	whole := func() bool {
		cluster, err = c.Cluster(ctx)
		return err == nil && cluster.CanLose == len(devNodes)/2 && c.Ready(ctx) == nil
	}
	for !whole() {
		if !clock.Sleep(ctx, 100*time.Millisecond) {
			return nil
		}
	}
	fmt.Fprintf(out, "Five nodes are up. For other commands:\n  export PREARM_PROFILE=%s\n", bootstrap.ProfilePath(dir))
	fmt.Fprintf(out, "  export PREARM_AUTHORITY=%s\n", bootstrap.AuthorityPath(dir))
	fmt.Fprintf(out, "The console is at https://%s/#token=%s\n", profile.Nodes[0], profile.Token)
	fmt.Fprintf(out, "Have your browser trust browser-ca.pem, beside that profile. Ctrl-C stops the nodes, and keeps their data.\n")
	if cluster.Format < int(format.Current) {
		fmt.Fprintf(out, "An earlier version made this cluster. It runs by that version's rules until you run prearm cluster commit-upgrade.\n")
	}
	return nil
}
