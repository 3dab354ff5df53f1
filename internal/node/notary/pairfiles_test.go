package notary

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
)

func TestAStoredKeyIsReadOnlyByItsOwnNodeAndForItsOwnMember(t *testing.T) {
	const last = 2 * pageKeys
	members, keys := make([]checkin.PublicKey, last+10), make([]handshake.PairKey, last+10)
	for i := range members {
		members[i] = sha256.Sum256(fmt.Append(nil, "public", i))
		key := sha256.Sum256(fmt.Append(nil, "pair", i))
		keys[i] = handshake.PairKey(key[:])
	}
	disk := vfs.NewMem()
	files := newPairFiles(disk, "keys", handshake.SigningKey{1})
	for _, first := range []int{last, 0, pageKeys} {
		end := min(first+pageKeys, len(keys))
		files.write(7, first, members[first:end], keys[first:end])
	}
	demand := func(what string, files pairFiles, members []checkin.PublicKey, want int) {
		found := 0
		files.read(7, 0, members, func(position int, key handshake.PairKey) {
			if found++; key != keys[position] {
				t.Errorf("%s: another key is at %d", what, position)
			}
		})
		if found != want {
			t.Errorf("%s: read %d keys, want %d", what, found, want)
		}
	}
	demand("the same roster", files, members, len(keys))
	demand("a longer one", files, slices.Concat(members, members), len(keys))
	demand("a shorter one", files, members[:pageKeys+9], pageKeys+9)
	demand("another member", files, slices.Replace(slices.Clone(members), 5, 6, members[6]), len(keys)-1)
	demand("another node", newPairFiles(disk, "keys", handshake.SigningKey{2}), members, 0)

	file, _ := disk.OpenReadWrite(files.path(7), vfs.WriteCategoryUnspecified)
	defer file.Close()
	if stored, _ := io.ReadAll(file); len(stored) == 0 || bytes.Contains(stored, keys[0][:]) {
		t.Error("the file is empty, or has a key in the clear")
	}
	_, _ = file.WriteAt([]byte("torn"), files.offset(pageKeys)+100)
	_, _ = file.WriteAt([]byte{0, 1}, 0)
	demand("a damaged file", files, members, 10)
}
