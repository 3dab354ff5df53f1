package multiraft

import (
	"bytes"
	"context"
	"io"
	"testing"
)

type backer interface {
	Backup(context.Context, GroupID, Mark, io.Writer) (uint64, Mark, error)
}

func (c *cluster) backUp(through backer, since Mark, w io.Writer) (leftOut uint64, last Mark) {
	leftOut, last, err := through.Backup(c.t.Context(), group, since, w)
	c.must(err)
	return leftOut, last
}

func TestAChainOfBackupsRestoresAllThatWasSaved(t *testing.T) {
	inCluster(t, tiny, func(c *cluster) {
		var files [4]bytes.Buffer
		var earlier []Earlier
		var mark Mark
		for i, saves := range []int{60, 20, 0, 20} {
			c.mustSave(1, saves)
			var leftOut uint64
			if leftOut, mark = c.backUp(c.node(1), mark, &files[i]); i > 0 {
				earlier = append(earlier, Earlier{&files[i-1], leftOut})
			}
			if (leftOut >= 59) != (i > 0) {
				t.Errorf("backup %d left out %d entries", i, leftOut)
			}
		}
		for _, other := range []Mark{{mark.Index, mark.Hash + 1}, {mark.Index + 1000, mark.Hash}} {
			if leftOut, _ := c.backUp(c.node(1), other, io.Discard); leftOut != 0 {
				t.Errorf("a backup left %d entries to one of another history", leftOut)
			}
		}
		c.wipe(everyone...)
		if c.restore(1, bytes.NewReader(files[3].Bytes())) == nil {
			t.Error("the last was restored without the others")
		}
		var whole bytes.Buffer
		c.must(JoinBackups(&whole, &files[3], earlier))
		for _, id := range everyone {
			c.must(c.restore(id, bytes.NewReader(whole.Bytes())))
		}
		c.recover()
	})
}
