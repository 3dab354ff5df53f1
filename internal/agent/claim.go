package agent

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"prearm/api"
	"prearm/internal/agent/flash"
	"prearm/internal/sys/durable"
	"prearm/protocol/checkin"
)

// One name gives one id in every cluster, so an id does not say whose plans and reports a state has. The authority
// in the keys beside it does. A state is only ever used with that cluster (promise 10).

// asidePrefix begins the name of a folder that keeps a state until its cluster's credential is given again.
const asidePrefix = "other-cluster-"

// claimFolders gives each device of a piece of equipment the state that it has with its own cluster, if it has one, and no other.
func (c Config) claimFolders() error {
	top, pair := c.ownersFolder(), withDown([]Config{*cmp.Or(c.beside, &c)})
	credentials := make([]api.Credential, len(pair))
	for i, d := range pair {
		var err error
		if credentials[i], err = d.loadCredential(); err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(credentials, func(own api.Credential) bool { return top.hasState(own.ID) }) {
		if err := cmp.Or(top.isOwn(credentials[0].ID), c.checkNotElsewhere(credentials[0])); err != nil {
			return err
		}
	}
	for i, d := range pair {
		for _, either := range credentials {
			if dir := folder(d.State); dir.hasState(either.ID) && !dir.keys().mayBeOf(credentials[i]) {
				keys := dir.keys()
				aside := fmt.Sprintf("%s%.4x", asidePrefix, sha256.Sum256(append(keys.Authority[:], keys.Directory...)))
				if err := dir.moveState(either.ID, folder(top.path(aside))); err != nil {
					return err
				}
			}
		}
	}
	for i, d := range pair {
		if err := folder(d.State).claim(credentials[i], top); err != nil {
			return err
		}
	}
	return nil
}

// claim fetches a device's state from the folders in top, unless it is here, and marks it as its cluster's.
func (f folder) claim(own api.Credential, top folder) error {
	if from, found := top.findState(own, folder.isInner); found && !f.hasState(own.ID) {
		if err := from.moveState(own.ID, f); err != nil {
			return err
		}
	}
	keys := f.keys()
	if keys.Authority == own.Authority && !f.touched(keysFile+spareSuffix).IsZero() {
		return nil
	} else if !keys.mayBeOf(own) {
		keys = keysRecord{}
	}
	keys.Authority = own.Authority
	// Two writes give both copies their room. A failed disk does not stop an agent.
	_ = errors.Join(durable.MakeDir(durable.OS, string(f)), f.writeKeys(keys), f.writeKeys(keys))
	return nil
}

// checkNotElsewhere refuses a new folder for a device that has one, since that has its owner's choices (promise 7).
func (c Config) checkNotElsewhere(own api.Credential) error {
	top := c.ownersFolder()
	if old, found := cmp.Or(c.sitesFolder, top).findState(own, func(f folder) bool { return !f.isInner() }); found {
		return fmt.Errorf("this device's files are in %s, with its owner's choices: give that as its state, or move them to %s", old, top)
	}
	return nil
}

// isInner reports whether a folder is one that the agent makes inside a device's.
func (f folder) isInner() bool {
	name := filepath.Base(string(f))
	return name == downFolder || strings.HasPrefix(name, asidePrefix)
}

// findState looks for a device's state in some of the folders inside this one.
func (f folder) findState(own api.Credential, among func(folder) bool) (folder, bool) {
	entries, _ := os.ReadDir(string(f)) // a folder that is not there has none
	for _, entry := range entries {
		if in := folder(f.path(entry.Name())); among(in) && in.hasState(own.ID) && in.keys().mayBeOf(own) {
			return in, true
		}
	}
	return "", false
}

// moveState moves a state and its keys. After a power cut the state is in one of the two folders, with its keys beside it.
func (f folder) moveState(id checkin.DeviceID, to folder) error {
	failed := func(err error) error {
		return fmt.Errorf("%s is of another cluster than the credential that now has that folder, and cannot be moved to %s: %w", f.path(stateFile(id)), to, err)
	}
	if to.hasState(id) {
		return failed(fs.ErrExist)
	}
	lock, _, err := flash.Open(f.path(stateFile(id)))
	if err != nil {
		return failed(err)
	}
	defer lock.Close()
	for _, step := range []func() error{
		func() error { return durable.MakeDir(durable.OS, string(to)) },
		func() error { return to.writeKeys(f.keys()) },
		func() error { return os.Rename(f.path(stateFile(id)), to.path(stateFile(id))) },
		func() error { return durable.SyncDir(durable.OS, string(to)) },
		func() error { return durable.SyncDir(durable.OS, string(f)) },
	} {
		if err := step(); err != nil {
			return failed(err)
		}
	}
	return nil
}
