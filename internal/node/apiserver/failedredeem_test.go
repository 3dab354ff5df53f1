package apiserver_test

import (
	"bytes"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api"
	"prearm/internal/node/bootstrap"
	"prearm/internal/sys/known"
)

// A diskWithNoRoom refuses the files whose paths have a word.
type diskWithNoRoom struct {
	vfs.FS
	word string
}

func (d diskWithNoRoom) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.Contains(name, d.word) {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(name, category)
}

func TestATicketCanBeRedeemedAgainOnceTheDiskHasRoom(t *testing.T) {
	if known.Bug(t, "L5204", "is not empty") {
		return
	}
	inWorld(t, 5, func(w *world) {
		var file bytes.Buffer
		must(w.nodes[1].Backup(w.ctx, api.EarlierBackup{}, &file))
		disk, from, size := w.bench.Disk, bytes.NewReader(file.Bytes()), int64(file.Len())
		authority := must(bootstrap.LoadAuthority(disk, bootstrap.AuthorityPath(folder)))
		backup := must(bootstrap.OpenBackup(from, size, authority))
		w.ok(backup.IssueTickets(disk, authority, backup.Sites(), "/restored"))
		ticket := must(bootstrap.LoadTicket(disk, bootstrap.TicketPath("/restored", "n1")))

		if ticket.Redeem(diskWithNoRoom{disk, "raft"}, from, size, nil, "/data", nil) == nil {
			w.Fatalf("the full disk was not noticed")
		}
		if err := ticket.Redeem(disk, from, size, nil, "/data", nil); err != nil {
			w.Errorf("the second try: %v", err)
		}
	})
}
