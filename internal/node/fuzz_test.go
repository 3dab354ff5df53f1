package node_test

import (
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/internal/core/format"
	"prearm/internal/node"
	"prearm/internal/node/bootstrap"
	"prearm/internal/node/nodedir"
	"prearm/internal/sim/virtual"
	"prearm/internal/sys/durable"
	"prearm/internal/sys/vfsdisk"
	"prearm/protocol/checkin"
)

// files lists everything under dir, but for the archive, whose files are Pebble's.
func (b bench) files(dir string) (paths []string) {
	names, err := b.Disk.List(dir)
	b.must(err)
	slices.Sort(names)
	for _, name := range names {
		path := filepath.Join(dir, name)
		if info, err := b.Disk.Stat(path); err == nil && !info.IsDir() {
			paths = append(paths, path)
		} else if name != "archive" {
			paths = append(paths, b.files(path)...)
		}
	}
	return paths
}

// Whatever is written over part of a node's file, reading the folder gives an
// answer or an error.
func FuzzFolder(f *testing.F) {
	for file := range uint8(10) {
		f.Add(file, uint16(9), []byte("1"))
	}
	f.Fuzz(func(t *testing.T, file uint8, at uint16, damage []byte) {
		b := bench{T: t, Bench: &virtual.Bench{Disk: vfs.NewMem()}}
		b.must(bootstrap.InitOn(b.Disk, spec(), "/first"))
		paths := append(b.files("/first/b"), bootstrap.AuthorityPath("/first"))
		path := paths[int(file)%len(paths)]
		text := []byte(b.read(path))
		i := int(at) % (len(text) + 1)
		b.must(durable.Replace(vfsdisk.Of(b.Disk), path, slices.Concat(text[:i], damage, text[min(i+len(damage), len(text)):])))

		_, _ = nodedir.LoadIdentity(b.Disk, nodedir.IdentityPath("/first", "b"))
		_, _ = bootstrap.LoadAuthority(b.Disk, bootstrap.AuthorityPath("/first"))
		_ = node.Inspect(b.Disk, nodedir.DataPath("/first", "b"), format.Shipped, func(checkin.DeviceID, checkin.ReportNumber, int) { t.Error("a report came from nowhere") })
	})
}

// Peers are trusted, but one of another version may say what this one cannot
// read. The messages of Raft itself are fuzzed in package replica.
func FuzzPeer(f *testing.F) {
	f.Add([]byte{})
	f.Add([]byte("\xa2\x65After\x01\x65Limit\x20"))
	f.Add([]byte("null"))
	f.Fuzz(func(t *testing.T, message []byte) {
		onBench(t, func(b bench) {
			nodes := b.start("/first", "a b c d e f")
			seats := caughtUp(nodes...)
			ctx, cancel := context.WithTimeout(b.Context(), 5*time.Second)
			defer cancel()
			for _, method := range []string{node.OfferMethod.Name, node.SurveyMethod.Name, node.SecretsMethod.Name, "shard/news", "replica.probe", "shard/summary", "shard/checkin", "leader.api.enrol"} {
				_, _ = nodes[0].Mesh().Call(ctx, 2, method, message)
			}
			for _, method := range []string{"extract", "order", "vet", "device", "members"} {
				_, _ = nodes[0].Host().AskLeader(ctx, 1, "shard/"+method, message)
			}
			for _, method := range []string{"backup.history", "api.enrol", "api.suspend", "fleet.command", "fleet.await-orders", "fleet.shown", "fleet.edition", "fleet.case", "fleet.events", "fleet.availability", "fleet.audit", "fleet.frequency"} {
				_, _ = nodes[0].Host().AskLeader(ctx, 0, method, message)
			}
			time.Sleep(time.Second)
			if caughtUp(nodes...) != seats {
				b.Error("a seat has stopped")
			}
		})
	})
}
