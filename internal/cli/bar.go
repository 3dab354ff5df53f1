package cli

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/mattn/go-isatty"
)

// bar returns a function that is told how much of a total is done. On a terminal it draws
// a bar, which it wipes at the end. Anywhere else it is [session.progress].
func (s session) bar(verb string, total int) func(done int) {
	if file, ok := s.err.(*os.File); !ok || !isatty.IsTerminal(file.Fd()) {
		tell := s.progress(verb + " %d of %d")
		return func(done int) { tell(done, total) }
	}
	const wipe = "\r\x1b[K"
	began, drawn := time.Now(), time.Time{}
	return func(done int) {
		if done < total && time.Since(drawn) < 100*time.Millisecond {
			return
		}
		drawn = time.Now()
		if fmt.Fprint(s.err, wipe); 0 < done && done < total {
			fmt.Fprint(s.err, drawBar(verb, done, total, time.Since(began)))
		}
	}
}

// A rowCounter tells a bar of the lines that are written.
type rowCounter struct {
	w    io.Writer
	rows int
	tell func(int)
}

func (c *rowCounter) Write(p []byte) (int, error) {
	c.rows += bytes.Count(p, []byte("\n"))
	c.tell(c.rows)
	return c.w.Write(p)
}

func drawBar(verb string, done, total int, taken time.Duration) string {
	const width = 24
	left := (taken / time.Duration(done) * time.Duration(total-done)).Round(time.Second)
	return fmt.Sprintf("%s [%-*s] %d of %d, %v left ", verb, width, strings.Repeat("=", width*done/total), done, total, left)
}
