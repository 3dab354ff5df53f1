package cli

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"prearm/internal/node"
)

func backupCommand() *cobra.Command {
	return remote(&cobra.Command{
		Use:   "backup FILE",
		Short: "Copy a running cluster's state and history to a file",
		Long: `Copy a running cluster's state and history to a file, and check the copy.

It holds no keys. To restore it you also need the operator's authority.json.`,
		Args: cobra.ExactArgs(1),
	}, func(s session, args []string) error {
		var result struct {
			File  string    `json:"file"`
			Bytes int64     `json:"bytes"`
			Begun time.Time `json:"begun"`
		}
		err := writeWhole(args[0], func(w io.Writer) error {
			if err := s.Backup(s.ctx, w); err != nil {
				return err
			}
			backup, size, err := openBackup(w.(*os.File))
			if err != nil {
				return err
			}
			result.File, result.Bytes, result.Begun = args[0], size, backup.Begun.Time()
			return w.(*os.File).Sync()
		})
		if err != nil {
			return err
		}
		return s.show(result, func(t table) {
			t.line("%s holds all that was saved before %s, in %.1f MB.", result.File, when(result.Begun), float64(result.Bytes)/1e6)
		})
	})
}

func openBackup(file *os.File) (*node.Backup, int64, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, 0, err
	}
	backup, err := node.OpenBackup(file, info.Size())
	return backup, info.Size(), err
}

type restoreFlags struct{ authority, nodes, out string }

func restoreCommand() *cobra.Command {
	var f restoreFlags
	cmd := &cobra.Command{
		Use:   "restore FILE --authority FILE --out DIR",
		Short: "Make the folders of a new cluster from a backup",
		Long: `Make the folders of a new cluster from a backup, as init does from nothing.

Stop every node of the old cluster first: two clusters would each hand out the whole
contract. Devices need no change, so long as the doors keep their addresses.

What happened after the backup is lost. Enrol, revoke and settle again whatever was.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return f.run(cmd.OutOrStdout(), args[0]) },
	}
	cmd.Flags().StringVar(&f.authority, "authority", "", "the old cluster's authority `FILE`")
	cmd.Flags().StringVar(&f.nodes, "nodes", "", "take the nodes from this cluster `FILE`, and not from the backup")
	mustGive(cmd, "authority")
	outFlag(cmd, &f.out)
	return cmd
}

func (f restoreFlags) run(w io.Writer, path string) error {
	authority, err := node.LoadAuthority(vfs.Default, f.authority)
	if err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	backup, _, err := openBackup(file)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	spec := node.Spec{Nodes: backup.Sites()}
	if f.nodes != "" {
		if spec, err = node.LoadSpec(f.nodes); err != nil {
			return err
		}
	}
	if err := backup.Restore(vfs.Default, authority, spec.Nodes, f.out); err != nil {
		return err
	}
	fmt.Fprintf(w, "Restored %q as it was at %s.\n", backup.Charter.Name, when(backup.Begun.Time()))
	printFolders(w, f.out, spec.Nodes)
	return nil
}
