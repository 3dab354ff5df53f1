package seal_test

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/hex"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
)

var update = flag.Bool("update", false, "write the vectors of docs/protocol.md anew")

const (
	protocolPage = "../../docs/protocol.md"
	vectorsFence = "```vectors\n"
)

// splitPage returns the protocol's page in three parts, of which the second is the vectors.
func splitPage(t *testing.T) (before, block, after string) {
	page, err := os.ReadFile(protocolPage)
	if err != nil {
		t.Fatal(err)
	}
	before, rest, _ := strings.Cut(string(page), vectorsFence)
	block, after, _ = strings.Cut(rest, "```")
	return before, block, after
}

// readVectors returns the page's vectors by name. The JavaScript device checks
// the same ones with other people's libraries.
func readVectors(t *testing.T) map[string][]byte {
	_, block, _ := splitPage(t)
	found, name := map[string][]byte{}, ""
	for word := range strings.FieldsSeq(block) {
		if b, err := hex.DecodeString(word); err == nil {
			found[name] = append(found[name], b...)
		} else {
			name = word
		}
	}
	return found
}

// writeVectors gives new values to the vectors that the page names, in its order.
func writeVectors(t *testing.T, vectors map[string][]byte) {
	before, block, after := splitPage(t)
	var lines strings.Builder
	for word := range strings.FieldsSeq(block) {
		label := word
		for part := range slices.Chunk(vectors[word], 48) {
			fmt.Fprintf(&lines, "%-15s %x\n", label, part)
			label = ""
		}
	}
	if err := os.WriteFile(protocolPage, []byte(before+vectorsFence+lines.String()+"```"+after), 0o644); err != nil {
		t.Fatal(err)
	}
}

func countingIV(first byte) (iv []byte) {
	for i := range byte(12) {
		iv = append(iv, first+i)
	}
	return iv
}

// encrypt0 makes a COSE_Encrypt0 by the words of RFC 9052, with none of package seal's code.
func encrypt0(t *testing.T, key, kid, iv, external, body []byte) []byte {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	mode, err := cbor.CoreDetEncOptions().EncMode()
	check(err)
	protected, err := mode.Marshal(map[int]int{1: 3})
	check(err)
	aad, err := mode.Marshal([]any{"Encrypt0", protected, append([]byte{}, external...)})
	check(err)
	block, err := aes.NewCipher(key)
	check(err)
	gcm, err := cipher.NewGCM(block)
	check(err)
	header := map[int][]byte{5: iv}
	if kid != nil {
		header[4] = kid
	}
	sealed, err := mode.Marshal(cbor.Tag{Number: 16, Content: []any{protected, header, gcm.Seal(nil, iv, body, aad)}})
	check(err)
	return sealed
}
