package settlement

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"strconv"

	"prearm/protocol/unit"
)

// csvCells writes a line of CSV. Each cell is followed by a comma, until the row ends.
type csvCells struct {
	line   []byte
	quoter bufio.Writer
}

func (c *csvCells) text(s string) {
	if isPlain(s) {
		c.line = append(append(c.line, s...), ',')
		return
	}
	line := bytes.NewBuffer(c.line)
	c.quoter.Reset(line)
	_ = csv.NewWriter(&c.quoter).WriteAll([][]string{{s}}) // a buffer takes everything
	c.line = append(line.Bytes()[:line.Len()-1], ',')
}

// isPlain reports whether text surely needs no quotes.
func isPlain(s string) bool {
	for i := range len(s) {
		if s[i] <= ',' || s[i] > 'z' || s[i] == '\\' {
			return false
		}
	}
	return true
}

func (c *csvCells) number(n *int64) {
	if n != nil {
		c.line = strconv.AppendInt(c.line, *n, 10)
	}
	c.line = append(c.line, ',')
}

func (c *csvCells) joules(j *float64) {
	if j != nil {
		c.line = unit.FromJoules(*j).Append(c.line)
	}
	c.line = append(c.line, ',')
}

func (c *csvCells) time(t unit.UTC) {
	if t != 0 {
		c.line = t.Append(c.line)
	}
	c.line = append(c.line, ',')
}

func (c *csvCells) endRow() (row []byte) {
	row, c.line = append(c.line[:len(c.line)-1], '\n'), c.line[:0]
	return row
}

type csvTable struct{ out *bufio.Writer }

func (t csvTable) Decode(rows []byte) func() error {
	return func() error {
		_, err := t.out.Write(rows)
		return err
	}
}

func (t csvTable) Close() error { return t.out.Flush() }
