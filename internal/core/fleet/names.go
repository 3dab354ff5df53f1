package fleet

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"maps"
	"slices"

	"prearm/protocol/wire"
)

// Bounds on the register of names: for one command, and for the fleet.
const (
	maxClaim = 10_000
	maxNames = 10_000_000
)

// A NameKey stands for a device's name. Among 2.4 million names, the chance
// that any two have the same key is one in six million.
type NameKey uint64

// KeyOf returns a name's key.
func KeyOf(name string) NameKey {
	sum := sha256.Sum256([]byte(name))
	return NameKey(binary.BigEndian.Uint64(sum[24:]))
}

// Names holds the keys of devices' names, by region. No shard can see another
// region's roster, so a name is claimed here before its device is enrolled. Two
// requests for one name then meet in one log, and the second is refused.
type Names map[string]NameKeys

// NameKeys are in strictly rising order.
type NameKeys []NameKey

// NewNames sorts the keys of each region, which must all differ.
func NewNames(keys map[string]NameKeys) Names {
	for _, own := range keys {
		slices.Sort(own)
	}
	return keys
}

func (n Names) count() (total int) {
	for _, keys := range n {
		total += len(keys)
	}
	return total
}

// Taken returns those of a claim's names that belong to other regions, and to which.
func (b *Books) Taken(claim Names) map[NameKey]string {
	taken := make(map[NameKey]string)
	for region, keys := range claim {
		for other, held := range b.Names {
			if other == region {
				continue
			}
			for _, key := range keys {
				if _, found := slices.BinarySearch(held, key); found {
					taken[key] = other
				}
			}
		}
	}
	return taken
}

// Claimed returns those of a claim's names that belong to their regions already.
func (b *Books) Claimed(claim Names) (claimed NameKeys) {
	for region, keys := range claim {
		for _, key := range keys {
			if _, found := slices.BinarySearch(b.Names[region], key); found {
				claimed = append(claimed, key)
			}
		}
	}
	slices.Sort(claimed)
	return slices.Compact(claimed)
}

// claim gives names to regions, and public keys to names, for good: all of them, or none.
func (s *State) claim(claim Names, owners KeyOwners) *Refusal {
	regions := s.Config.Regions()
	keys := slices.Concat(slices.Collect(maps.Values(claim))...)
	slices.Sort(keys)
	switch n := len(keys); {
	case n > maxClaim || len(slices.Compact(keys)) < n || len(owners) > n:
		return refuse(Invalid, "send at most %d names at a time, each once", maxClaim)
	case slices.ContainsFunc(slices.Collect(maps.Keys(claim)), func(region string) bool { return !slices.Contains(regions, region) }):
		return refuse(Invalid, "unknown region: use one of %v", regions)
	case len(s.Taken(claim)) > 0:
		return refuse(Conflict, "a name belongs to another region: give each device its own")
	case len(s.KeysTaken(owners)) > 0:
		return refuse(Conflict, "a public key belongs to another device: each makes its own")
	case max(s.Names.count(), len(s.KeyOwners))+n > maxNames:
		return refuse(Conflict, "the fleet is full at %d names", maxNames)
	}
	s.addNames(claim, owners)
	return nil
}

func (b *Books) addNames(names Names, owners KeyOwners) {
	if b.Names == nil {
		b.Names = make(Names)
	}
	for region, keys := range names {
		b.Names[region] = insertSorted(b.Names[region], keys, cmp.Compare)
	}
	b.KeyOwners = insertSorted(b.KeyOwners, owners, byPublicKey)
}

// insertSorted adds to a sorted list, in place, those elements of another that it lacks. It merges
// from the end, so that an element moves once.
func insertSorted[S ~[]E, E any](list, more S, compare func(a, b E) int) S {
	more = slices.DeleteFunc(more, func(e E) bool {
		_, found := slices.BinarySearchFunc(list, e, compare)
		return found
	})
	end := len(list)
	list = append(list, more...)
	for i, e := range slices.Backward(more) {
		at, _ := slices.BinarySearchFunc(list[:end], e, compare)
		copy(list[at+i+1:], list[at:end])
		list[at+i] = e
		end = at
	}
	return list
}

// MarshalText writes differences, which take about seven bytes a name.
func (k NameKeys) MarshalText() ([]byte, error) {
	var b []byte
	var last NameKey
	for _, key := range k {
		b = wire.Uint(b, key-last)
		last = key
	}
	return base64.StdEncoding.AppendEncode(nil, b), nil
}

// UnmarshalText reads what MarshalText wrote.
func (k *NameKeys) UnmarshalText(text []byte) error {
	b, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	*k = nil
	r := wire.NewReader(b)
	for last := NameKey(0); r.More(); {
		key := last + NameKey(r.Uint())
		if key <= last {
			r.Fail()
		}
		*k = append(*k, key)
		last = key
	}
	return r.End()
}
