package fleet

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"

	"prearm/protocol/wire"
)

// A register has every name and public key that has been claimed. It is most of a large fleet's state,
// so it is kept as the very bytes that a snapshot holds, outside the JSON: 26 for each device.
type register struct {
	// regions are in the order of their first claims.
	regions []string
	// names have the index of a region for their value, and owners the key of a name.
	names, owners table
}

// The bytes of a record's key, and of the two tables' records.
const (
	keyBytes   = 8
	nameBytes  = keyBytes + 2
	ownerBytes = 2 * keyBytes
)

// regionsOf returns the regions that have a name. There is more than one only after a loss.
func (r *register) regionsOf(name NameKey) (regions []string) {
	for record := range slices.Chunk(r.names.find(name, nameBytes), nameBytes) {
		regions = append(regions, r.regions[binary.BigEndian.Uint16(record[keyBytes:])])
	}
	return regions
}

func (r *register) ownerOf(key NameKey) (name NameKey, found bool) {
	record := r.owners.find(key, ownerBytes)
	if len(record) == 0 {
		return 0, false
	}
	return NameKey(binary.BigEndian.Uint64(record[keyBytes:])), true
}

// add adds the names that their regions lack, and the keys that have no owner.
func (r *register) add(names Names, owners KeyOwners) {
	var record [ownerBytes]byte
	for _, region := range names.regions() {
		index := slices.Index(r.regions, region)
		if index < 0 {
			index, r.regions = len(r.regions), append(r.regions, region)
		}
		for _, name := range names[region] {
			if !slices.Contains(r.regionsOf(name), region) {
				r.names.insert(binary.BigEndian.AppendUint16(wire.Fixed(record[:0], name), uint16(index)))
			}
		}
	}
	for _, owner := range owners {
		if _, found := r.ownerOf(owner.PublicKey); !found {
			r.owners.insert(wire.Fixed(wire.Fixed(record[:0], owner.PublicKey), owner.Name))
		}
	}
}

// count returns the names or the keys, whichever are more.
func (r *register) count() int { return max(r.names.bytes/nameBytes, r.owners.bytes/ownerBytes) }

// append appends nothing for an empty register.
func (r *register) append(b []byte) []byte {
	if r.regions == nil && r.count() == 0 {
		return b
	}
	b = slices.Grow(wire.List(b, r.regions, wire.Bytes), r.names.bytes+r.owners.bytes+2*buckets*binary.MaxVarintLen32)
	return wire.List(wire.List(b, r.names.buckets, wire.Bytes), r.owners.buckets, wire.Bytes)
}

// appendDigest is append, with a checksum in place of each bucket.
func (r *register) appendDigest(b []byte) []byte {
	if r.regions == nil && r.count() == 0 {
		return b
	}
	sum := func(b, bucket []byte) []byte { return wire.Uint(b, crc32.ChecksumIEEE(bucket)) }
	return wire.List(wire.List(wire.List(b, r.regions, wire.Bytes), r.names.buckets, sum), r.owners.buckets, sum)
}

func decodeRegister(data []byte) (decoded register, _ error) {
	r := wire.NewReader(data)
	if r.More() {
		decoded.regions = wire.ReadList(&r, func(r *wire.Reader) string { return string(r.Bytes()) })
		decoded.names, decoded.owners = readTable(&r, nameBytes), readTable(&r, ownerBytes)
	}
	for _, bucket := range decoded.names.buckets {
		for at := keyBytes; at+2 <= len(bucket); at += nameBytes {
			if int(binary.BigEndian.Uint16(bucket[at:])) >= len(decoded.regions) {
				r.Fail()
			}
		}
	}
	return decoded, r.End()
}

// A table holds records of one width, which begin with a hash. They are in order of that, and
// its first bits choose their bucket, so an insertion moves only a few kilobytes.
type table struct {
	buckets [][]byte // nil while it is empty
	bytes   int
}

const (
	bucketBits = 13
	buckets    = 1 << bucketBits
)

func bucketOf(key NameKey) NameKey { return key >> (64 - bucketBits) }

// after returns the offset in a bucket of the first record with a greater key. Hashes are spread
// evenly, so it starts where the key's next bits point. A binary search would miss the cache at each step.
func after(bucket []byte, key NameKey, width int) int {
	guess, _ := bits.Mul64(uint64(key)<<bucketBits, uint64(len(bucket)/width))
	at := int(guess) * width
	for at > 0 && keyAt(bucket[at-width:]) > key {
		at -= width
	}
	for at < len(bucket) && keyAt(bucket[at:]) <= key {
		at += width
	}
	return at
}

func keyAt(record []byte) NameKey { return NameKey(binary.BigEndian.Uint64(record)) }

// find returns the records that have a key.
func (t *table) find(key NameKey, width int) []byte {
	if t.buckets == nil {
		return nil
	}
	bucket := t.buckets[bucketOf(key)]
	end := after(bucket, key, width)
	start := end
	for start > 0 && keyAt(bucket[start-width:]) == key {
		start -= width
	}
	return bucket[start:end]
}

func (t *table) insert(record []byte) {
	if t.buckets == nil {
		t.buckets = make([][]byte, buckets)
	}
	bucket := &t.buckets[bucketOf(keyAt(record))]
	*bucket = slices.Insert(*bucket, after(*bucket, keyAt(record), len(record)), record...)
	t.bytes += len(record)
}

func readTable(r *wire.Reader, width int) (t table) {
	t.buckets = wire.ReadList(r, func(r *wire.Reader) []byte {
		bucket := r.Bytes()
		if t.bytes += len(bucket); len(bucket)%width != 0 {
			r.Fail()
		}
		return bytes.Clone(bucket)
	})
	if t.buckets != nil && len(t.buckets) != buckets {
		r.Fail()
	}
	return t
}
