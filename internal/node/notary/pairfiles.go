package notary

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
)

// pairFiles keep each shard's pair keys in a file of equal slots. A slot has the number of members in one page, and
// then their public keys and pair keys, encrypted under the node's own key.
//
// So a slot that is torn, old or another node's is as good as none, and its keys are worked out again. That is why nothing here
// is synced, and why errors are ignored: the log finds out soon enough if the disk has failed.
type pairFiles struct {
	disk vfs.FS // nil keeps nothing
	dir  string
	seal cipher.AEAD
}

const (
	publicBytes = len(checkin.PublicKey{})
	recordBytes = publicBytes + len(handshake.PairKey{})
	countBytes  = 2
)

func newPairFiles(disk vfs.FS, dir string, own handshake.SigningKey) pairFiles {
	key := sha256.Sum256(append([]byte("prearm pair files"), own[:]...))
	block, _ := aes.NewCipher(key[:])              // it has 32 bytes
	seal, _ := cipher.NewGCMWithRandomNonce(block) // it is AES
	return pairFiles{disk, dir, seal}
}

func (f pairFiles) path(id shard.ID) string { return f.disk.PathJoin(f.dir, fmt.Sprint(uint64(id))) }

// slotBytes is the size of a slot with n keys.
func (f pairFiles) slotBytes(n int) int { return countBytes + f.seal.Overhead() + n*recordBytes }

func (f pairFiles) offset(first int) int64 { return int64(first / pageKeys * f.slotBytes(pageKeys)) }

func (f pairFiles) write(id shard.ID, first int, members []checkin.PublicKey, keys []handshake.PairKey) {
	if f.disk == nil || f.disk.MkdirAll(f.dir, 0o700) != nil {
		return
	}
	file, err := f.disk.OpenReadWrite(f.path(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	defer file.Close()
	plain := make([]byte, 0, len(keys)*recordBytes)
	for i := range keys {
		plain = append(append(plain, members[i][:]...), keys[i][:]...)
	}
	count := binary.BigEndian.AppendUint16(nil, uint16(len(keys)))
	_, _ = file.WriteAt(f.seal.Seal(count, nil, plain, nil), f.offset(first))
}

// read gives the stored keys of some members, who begin at a page's first position.
func (f pairFiles) read(id shard.ID, from int, members []checkin.PublicKey, take func(position int, key handshake.PairKey)) {
	if f.disk == nil {
		return
	}
	file, err := f.disk.Open(f.path(id))
	if err != nil {
		return
	}
	defer file.Close()
	slot, room := make([]byte, f.slotBytes(pageKeys)), make([]byte, 0, pageKeys*recordBytes)
	for page := range slices.Chunk(members, pageKeys) {
		got, _ := file.ReadAt(slot, f.offset(from))
		sealed := slot[countBytes:max(min(got, f.slotBytes(int(binary.BigEndian.Uint16(slot)))), countBytes)]
		plain, _ := f.seal.Open(room, nil, sealed, nil)
		for i := range min(len(page), len(plain)/recordBytes) {
			record := plain[i*recordBytes:]
			if key := handshake.PairKey(record[publicBytes:]); checkin.PublicKey(record) == page[i] && key != (handshake.PairKey{}) {
				take(from+i, key)
			}
		}
		from += pageKeys
	}
}

func (f pairFiles) remove(id shard.ID) {
	if f.disk != nil {
		_ = f.disk.Remove(f.path(id))
	}
}
