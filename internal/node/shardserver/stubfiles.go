package shardserver

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/internal/core/shard"
	"prearm/internal/sys/clock"
)

const (
	stubsInterval = 5 * time.Second
	// A shard's stubs go to its file once they take stubBytesPerHome, which is most of one event's, and leastStubBytes in all.
	stubBytesPerHome = 16
	leastStubBytes   = 64 << 10
	// They may take so many times as much while a storm may come, and in one.
	dipFactor, stormFactor = 4, 32
)

// fileStubs keeps each seat's stubs out of memory, one seat at a time.
func (s *Server) fileStubs() {
	for clock.Sleep(s.ctx, stubsInterval) {
		for _, p := range s.held() {
			p.fileStubs()
		}
	}
}

// fileStubs leaves them in memory if the file cannot be written. The log finds out soon enough if the disk has failed.
func (p *proposer) fileStubs() {
	var tidied *shard.Shard
	var stubs []byte
	var filed func(io.ReaderAt)
	_ = p.read(p.server.ctx, func(state *shard.Shard) {
		most := max(stubBytesPerHome*state.Members(), leastStubBytes)
		if p.server.cfg.Host.Crowded() {
			most *= stormFactor
		} else if p.server.InDip() {
			most *= dipFactor
		}
		if state.StubBytes() >= most {
			stubs, filed = state.TidyStubs()
			tidied = state
		}
	})
	if tidied == nil {
		return
	}
	if p.stubFile != nil {
		_ = p.stubFile.Close()
	}
	var err error
	if p.stubFile, err = p.scratchFile(stubs); err != nil {
		return
	}
	_ = p.read(p.server.ctx, func(state *shard.Shard) {
		if state == tidied { // or else a snapshot has replaced it
			filed(p.stubFile)
		}
	})
}

// scratchFile returns a file that has no name, so it lasts only while it is open. Snapshots have all that is in it.
func (p *proposer) scratchFile(data []byte) (vfs.File, error) {
	disk := p.server.cfg.Disk
	path := disk.PathJoin(p.server.cfg.Dir, fmt.Sprint("scratch-", uint64(p.id)))
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	err = disk.Remove(path)
	var own []byte // Write may change what it is given
	for piece := range slices.Chunk(data, 256<<10) {
		if own = append(own[:0], piece...); err == nil {
			_, err = file.Write(own)
		}
	}
	return file, err
}
