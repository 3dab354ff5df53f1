package piecewise

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"prearm/protocol/wire"
)

var (
	words   = []string{"a", "", strings.Repeat("long ", 40), "end"}
	message = string(wire.List(nil, words, wire.Bytes[string]))
)

func readWords(source string, size, step int) (read []string, _ error) {
	from := From(strings.NewReader(source), size, step)
	for range from.Count() {
		var word string
		from.Next(func(r *wire.Reader) { word = string(r.Bytes()) })
		read = append(read, word)
	}
	return read, from.End()
}

func TestAMessageReadsTheSameWhereverItsWindowEnds(t *testing.T) {
	for step := 1; step <= len(message); step++ {
		if got, err := readWords(message, len(message), step); err != nil || !slices.Equal(got, words) {
			t.Fatalf("%d bytes at a time, it is %q: %v", step, got, err)
		}
	}
}

func TestASourceThatFailsIsToldFromAMalformedMessage(t *testing.T) {
	for n := range len(message) {
		if _, err := readWords(message[:n], len(message), 8); !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Fatalf("if the source fails after %d bytes, the error is %v", n, err)
		}
		if _, err := readWords(message, n, 8); !errors.Is(err, wire.ErrMalformed) {
			t.Fatalf("for its first %d bytes, the error is %v", n, err)
		}
	}
	if _, err := readWords(message+"x", len(message)+1, 8); !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("with a byte too many, the error is %v", err)
	}
}
