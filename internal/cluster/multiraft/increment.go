package multiraft

import (
	"context"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"

	"prearm/internal/cluster/archive"
)

// A Mark names the last deposit in a group's backup. The zero Mark names none.
type Mark struct{ Index, Hash uint64 }

func (p historyChunk) mark() Mark {
	if len(p.deposits) == 0 {
		return Mark{}
	}
	last := p.deposits[len(p.deposits)-1]
	return Mark{last.Index, xxhash.Sum64(last.Data)}
}

// sharedHistory returns the index before a mark's, if the group has that very deposit. Otherwise its log may
// have gone back since the mark was made, so it returns zero.
func (h *Host) sharedHistory(ctx context.Context, id GroupID, since Mark, through uint64) (uint64, error) {
	if since.Index == 0 || since.Index > through {
		return 0, nil
	}
	if p, err := h.fetchHistory(ctx, id, since.Index-1, since.Index); err != nil || p.mark() != since {
		return 0, err
	}
	return since.Index - 1, nil
}

// An Earlier is a group's backup whose history, up to an index, the next backup left out.
type Earlier struct {
	Backup  io.Reader
	Through uint64
}

// JoinBackups writes the whole backup that the newest would have been, had it left nothing out. The earlier ones are oldest first.
func JoinBackups(w io.Writer, newest io.Reader, earlier []Earlier) error {
	if _, err := SnapshotIn(io.TeeReader(newest, w)); err != nil {
		return err
	}
	var after uint64
	for _, e := range earlier {
		if _, err := SnapshotIn(e.Backup); err != nil {
			return err
		}
		for after < e.Through {
			frame, err := readFrame(e.Backup)
			if err != nil {
				return err
			}
			p, err := decodeNextChunk(frame, after)
			if err != nil {
				return err
			}
			after = min(p.through, e.Through)
			p.through, p.deposits = after, slices.DeleteFunc(p.deposits, func(b archive.Deposit) bool { return b.Index > after })
			if err := writeFrame(w, p.append(nil)); err != nil {
				return err
			}
		}
	}
	_, err := io.Copy(w, newest)
	return err
}
