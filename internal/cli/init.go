package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"prearm/api/topology"
	"prearm/internal/node/bootstrap"
	"prearm/internal/node/nodedir"
	"prearm/internal/sys/command"
)

const exampleCluster = `name: home
nodes:          # five or more; mesh is for nodes, gateway for devices, api for operators
                # zone is what one fault can reach: give it for all nodes, or for none
  - {name: a, mesh: "10.0.0.1:7001", gateway: "10.0.0.1:5683", api: "10.0.0.1:8443", zone: east}
  - {name: b, mesh: "10.0.0.2:7001", gateway: "10.0.0.2:5683", api: "10.0.0.2:8443", zone: east}
  - {name: c, mesh: "10.0.0.3:7001", gateway: "10.0.0.3:5683", api: "10.0.0.3:8443", zone: west}
  - {name: d, mesh: "10.0.0.4:7001", gateway: "10.0.0.4:5683", api: "10.0.0.4:8443", zone: west}
  - {name: e, mesh: "10.0.0.5:7001", gateway: "10.0.0.5:5683", api: "10.0.0.5:8443", zone: hill}
regions:        # mw is the share. A region grows as devices enrol, and prearm region add adds one
  - {name: north, mw: 72}
  - {name: coast, mw: 3, cover_percent: 100}    # it may double for others
contract:       # these are the defaults
  {product: static, lease: 120s, check_in: 20s, sustain: 15m, fallback_percent: 10, cover_percent: 25}
envelope:       # fixed for good: the most that any server can ask of a home
  {lease: 4m, sustain: 4h, least_sustain: 15m, silence: 40s}    # the defaults; all but sustain follow the contract
  # slow_restore: true brings load back over 75 s, and not 45. It is the default, unless the regions
  # say that they expect 1,000 devices or more, as in {name: north, mw: 72, devices: 96000}
`

func initCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "init CLUSTER.yaml --out DIR",
		Short: "Make the folders of a new cluster",
		Long: `Make the folders of a new cluster: one to copy to each node's machine, and one
for the operator. All of them hold secrets. The cluster file looks like this:

` + exampleCluster,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			spec, err := bootstrap.LoadSpec(args[0])
			if err != nil {
				return err
			}
			if err := bootstrap.Init(spec, out); err != nil {
				return err
			}
			printFolders(cmd.OutOrStdout(), out, spec.Nodes)
			return nil
		},
	}
	outFlag(cmd, &out)
	return cmd
}

func outFlag(cmd *cobra.Command, out *string) {
	cmd.Flags().StringVar(out, "out", "", "the `DIR` to make the folders in")
	command.MustGive(cmd, "out")
}

func printFolders(w io.Writer, dir string, sites []topology.Site) {
	fmt.Fprintln(w, "Copy each node's folder to its machine, and start them all:")
	for _, site := range sites {
		printStart(w, dir, site.Name)
	}
	fmt.Fprintf(w, "Other commands reach the cluster with --profile %s\n", bootstrap.ProfilePath(dir))
	fmt.Fprintf(w, "Keep %s safe: without it you can neither add a node nor restore a backup.\n", bootstrap.AuthorityPath(dir))
}

func printStart(w io.Writer, dir, name string) {
	fmt.Fprintf(w, "  prearm node --identity %s --data %s\n", nodedir.IdentityPath(dir, name), nodedir.DataPath(dir, name))
}
