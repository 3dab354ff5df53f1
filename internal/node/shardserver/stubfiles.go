package shardserver

import (
	"fmt"
	"io"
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
		most := max(stubBytesPerHome*state.Roster().Len(), leastStubBytes)
		if p.server.cfg.Host.Crowded() {
			most *= stormFactor
		} else if p.server.InDip() {
			most *= dipFactor
		}
		if state.Stubs().InMemory() >= most {
			stubs, filed = state.TidyStubs()
			tidied = state
		}
	})
	if tidied == nil {
		return
	}
	if p.stubFile != nil {
		p.stubFile.close()
	}
	p.stubFile = p.server.newScratch("scratch", p.id)
	if _, err := p.stubFile.WriteAt(stubs, 0); err != nil {
		return
	}
	_ = p.read(p.server.ctx, func(state *shard.Shard) {
		if state == tidied { // or else a snapshot has replaced it
			filed(p.stubFile)
		}
	})
}

// A scratch is a file that is made at its first write. It has no name, so it lasts only while it is open,
// and the garbage collector closes it if nothing else has. Snapshots have all that is in it.
type scratch struct {
	disk vfs.FS
	path string
	file vfs.File
}

func (s *Server) newScratch(use string, id shard.ID) *scratch {
	return &scratch{disk: s.cfg.Disk, path: s.cfg.Disk.PathJoin(s.cfg.Dir, fmt.Sprint(use, "-", uint64(id)))}
}

func (s *scratch) WriteAt(p []byte, offset int64) (int, error) {
	if s.file == nil {
		file, err := s.disk.Create(s.path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return 0, err
		}
		s.file = file
		if err := s.disk.Remove(s.path); err != nil {
			return 0, err
		}
	}
	return s.file.WriteAt(p, offset)
}

func (s *scratch) ReadAt(p []byte, offset int64) (int, error) { return s.file.ReadAt(p, offset) }

func (s *scratch) close() {
	if s.file != nil {
		_ = s.file.Close()
	}
}
