// Package bootstrap is the work of the off-line authority: it founds a cluster, admits
// and dismisses nodes, and founds the cluster again from a backup or from surviving disks.
// A running node needs none of it.
package bootstrap

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/core/format"
	"prearm/internal/node/nodedir"
	"prearm/internal/sys/durable"
	"prearm/internal/sys/vfsdisk"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

// Init makes a new cluster under dir: a folder for each node, and one for the operator. Only the data
// folders that Init seeds can form a cluster. Empty ones never do, or after the loss of three disks
// the cluster would silently start again with no history.
func Init(spec Spec, dir string) error { return InitOn(vfs.Default, spec, dir) }

// InitOn is Init on the given file system.
func InitOn(disk vfs.FS, spec Spec, dir string) error {
	token := api.NewSecret()
	config, err := spec.config(token, time.Now())
	if err != nil {
		return spec.Locate(err)
	}
	authority, err := newAuthority()
	if err != nil {
		return err
	}
	return founding{disk, dir, authority, config, token}.write(seeder(func(f *nodedir.Folder, groups []topology.GroupID) error {
		for _, g := range groups {
			if err := f.Storage().Seed(g); err != nil {
				return err
			}
		}
		return nil
	}).fill)
}

// A founding is all that is needed to write the folders of a new cluster.
type founding struct {
	disk      vfs.FS
	dir       string
	authority Authority
	config    *fleet.Config
	token     string
}

// A filler writes what a node's folder has beside its identity.
type filler func(founding, topology.Node) error

// A seeder puts the start of each of a node's groups into its data folder.
type seeder func(*nodedir.Folder, []topology.GroupID) error

// write leaves either all of the folders or none.
func (f founding) write(fill filler) error {
	names := []string{operatorFolder}
	for _, n := range f.config.Topology.Nodes {
		if err := checkNodeName(n.Name); err != nil {
			return err
		}
		names = append(names, n.Name)
	}
	if err := checkAbsent(f.disk, f.dir, names...); err != nil {
		return err
	}
	keys, err := f.authority.foundKeys(f.config)
	if err != nil {
		return err
	}
	first, err := keys.OpenDirectory()
	if err != nil {
		return err
	}
	f.config.Keys, f.authority.Founded = keys, first.Serial
	errs := make([]error, len(f.config.Topology.Nodes))
	err = f.writeOperator()
	if err == nil {
		var nodes sync.WaitGroup
		for i, n := range f.config.Topology.Nodes {
			nodes.Go(func() { errs[i] = f.writeNode(n, fill) })
		}
		nodes.Wait()
		err = cmp.Or(errs...)
	}
	if err != nil {
		for _, name := range names {
			err = errors.Join(err, f.disk.RemoveAll(filepath.Join(f.dir, name)))
		}
	}
	return err
}

func checkNodeName(name string) error {
	if name == operatorFolder {
		return fmt.Errorf("a node cannot be named %q, as the operator's folder is: choose another name", name)
	}
	return nil
}

// CheckNewcomer returns an error unless [Authority.Admit] may write a node's folder under dir.
// It may finish one that an interrupted try had begun.
func CheckNewcomer(disk vfs.FS, dir, name string) error {
	if err := checkNodeName(name); err != nil {
		return err
	}
	identity := nodedir.IdentityPath(dir, name)
	files, err := disk.List(filepath.Dir(identity))
	files = slices.DeleteFunc(files, func(file string) bool { return file == durable.Draft(filepath.Base(identity)) })
	switch {
	case err == nil && len(files) == 0:
		return nil
	case slices.Equal(files, []string{filepath.Base(identity)}):
		return fmt.Errorf("%s already exists: if an interrupted run of this command wrote it, the node has been added, so start it and see that your profile lists it; otherwise write to another folder", identity)
	}
	return checkAbsent(disk, dir, name)
}

// checkAbsent returns an error if dir already has a folder with one of the names.
func checkAbsent(disk vfs.FS, dir string, names ...string) error {
	for _, name := range names {
		path := filepath.Join(dir, name)
		if _, err := disk.Stat(path); err == nil {
			return fmt.Errorf("%s already exists, and may hold a cluster's only keys: write to another folder", path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (f founding) writeOperator() error {
	profile := client.Profile{Cluster: f.config.Name, CA: f.authority.Root.Certificate, Token: f.token}
	profile.Anchor = &client.Anchor{Authority: f.config.Keys.Authority, Envelope: api.EnvelopeOf(f.config.Envelope, plan.Curve{})}
	profile.Anchor.Shards = make(map[string][]checkin.ShardID)
	for _, r := range f.config.Topology.Regions {
		profile.Anchor.Shards[r.Name] = r.Open()
	}
	for _, n := range f.config.Topology.Nodes {
		profile.Nodes = append(profile.Nodes, n.API)
	}
	if err := durable.MakeDir(vfsdisk.Of(f.disk), filepath.Join(f.dir, operatorFolder)); err != nil {
		return err
	}
	if err := nodedir.WriteSecret(f.disk, AuthorityPath(f.dir), f.authority); err != nil {
		return err
	}
	browserRoot, err := f.authority.BrowserRoot(profile.Nodes)
	if err != nil {
		return err
	}
	if err := durable.Replace(vfsdisk.Of(f.disk), BrowserRootPath(f.dir), []byte(browserRoot)); err != nil {
		return err
	}
	return nodedir.WriteSecret(f.disk, ProfilePath(f.dir), profile)
}

func (f founding) writeNode(n topology.Node, fill filler) error {
	if err := f.authority.WriteIdentity(f.disk, f.dir, api.Admission{Node: n.ID, Topology: f.config.Topology, Format: int(format.Current)}); err != nil {
		return err
	}
	return fill(f, n)
}

func (seed seeder) fill(f founding, n topology.Node) error {
	return seed.writeData(f.disk, nodedir.DataPath(f.dir, n.Name), f.authority.Cluster, f.config, n)
}

func (seed seeder) writeData(disk vfs.FS, dir, cluster string, config *fleet.Config, n topology.Node) error {
	data, err := nodedir.Open(disk, dir, nodedir.OwnerOf(cluster, n), format.Shipped)
	if err != nil {
		return err
	}
	err = seed(data, seededOn(config, n))
	if err == nil {
		err = data.SaveFleetConfig(config)
	}
	return errors.Join(err, data.Close())
}

func seededOn(config *fleet.Config, n topology.Node) []topology.GroupID {
	return slices.DeleteFunc(config.Topology.Held(n.ID), config.Topology.Spare)
}
