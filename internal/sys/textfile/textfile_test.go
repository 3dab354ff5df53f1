package textfile

import (
	"io"
	"strings"
	"testing"
)

func TestAByteOrderMarkNamesTheEncoding(t *testing.T) {
	for saved, want := range map[string]string{
		"":                       "",
		"å\n":                    "å\n",
		"\ufeffå\n":              "å\n",
		"\xff\xfe\xe5\x00\n\x00": "å\n",
		"\xfe\xff\x00\xe5\x00\n": "å\n",
		"\xe5\n":                 "\xe5\n", // nothing is guessed or replaced
	} {
		if got, err := io.ReadAll(NewReader(strings.NewReader(saved))); err != nil || string(got) != want {
			t.Errorf("%q: got %q, %v", saved, got, err)
		}
	}
}
