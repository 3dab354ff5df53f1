package bootstrap

import (
	"fmt"
	"strings"

	"prearm/api/topology"
	"prearm/internal/core/format"
	"prearm/internal/core/shard"
	"prearm/internal/node/backup"
	"prearm/internal/node/bridge"
	"prearm/internal/node/nodedir"
	"prearm/protocol/wire"
)

// Builds from before the first release also called their format 1, but laid shards out differently. The bridge
// would take their files for its own, change them, and then blame the disk. So they are tried here first.

func unreleased(err error) error {
	return fmt.Errorf("it was written before the first release, by a build such as commit 4872d94, whose format %d is not the released one (%w): "+
		"nothing was changed, so keep it, and use that build to export its statements", format.Previous, err)
}

// checkOlderBackup refuses a backup of the previous format that the bridge could not run.
func checkOlderBackup(c *backup.Contents) error {
	snapshot, err := snapshotOf(c, topology.Fleet+1)
	if err != nil {
		return err
	}
	return checkOlderSnapshot(snapshot)
}

func checkOlderSnapshot(snapshot []byte) error {
	if _, err := shard.Inherit(snapshot); err != nil && shard.Older(snapshot) {
		return unreleased(err)
	}
	return nil
}

// CheckOlderFolder refuses a data folder of the previous format that the bridge could not run. It only reads.
// Any other fault of the folder is left for the bridge to name.
func CheckOlderFolder(f *nodedir.Folder) error {
	for _, id := range f.Storage().Groups() {
		if id == topology.Fleet {
			continue
		}
		switch snapshot, entry, err := f.Storage().Oldest(id); {
		case err != nil:
		case snapshot != nil:
			return checkOlderSnapshot(snapshot)
		case entry != nil:
			return checkOlderEntry(id, entry)
		}
	}
	return nil
}

// checkOlderEntry tries a shard's first entry on the bridge, since this program reads no old entries.
func checkOlderEntry(id topology.GroupID, entry []byte) error {
	old, err := bridge.Succession().Predecessor(id)
	if err != nil {
		return err
	}
	defer old.Close()
	// The error has come from another process, as text.
	if _, err := old.Apply(0, 0, entry); err != nil && strings.Contains(err.Error(), wire.ErrMalformed.Error()) {
		return unreleased(fmt.Errorf("%v: %w", id, wire.ErrMalformed))
	}
	return nil
}
