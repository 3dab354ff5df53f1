package fleet

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"prearm/protocol/wire"
)

// Bounds on the register: for one command, and for the fleet. Six million homes can each have five devices in turn.
const (
	maxClaim = 10_000
	maxNames = 30_000_000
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

func (n Names) regions() []string { return slices.Sorted(maps.Keys(n)) }

// Taken returns those of a claim's names that belong to other regions, and to which.
func (b *Books) Taken(claim Names) map[NameKey]string {
	taken := make(map[NameKey]string)
	for region, keys := range claim {
		for _, key := range keys {
			for _, other := range b.register.regionsOf(key) {
				if other != region {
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
			if slices.Contains(b.register.regionsOf(key), region) {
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
	case s.register.count()+n > maxNames:
		return refuse(Conflict, "the fleet is full at %d names", maxNames)
	}
	s.register.add(claim, owners)
	return nil
}

// MarshalText writes differences, which take about seven bytes a name.
func (k NameKeys) MarshalText() ([]byte, error) {
	var b []byte
	var last NameKey
	for _, key := range k {
		b = wire.Uint(b, key-last)
		last = key
	}
	return wire.Text(b), nil
}

// UnmarshalText reads what MarshalText wrote.
func (k *NameKeys) UnmarshalText(text []byte) error {
	return wire.ReadText(text, func(r *wire.Reader) {
		*k = nil
		for last := NameKey(0); r.More(); {
			key := last + NameKey(r.Uint())
			if key <= last {
				r.Fail()
			}
			*k = append(*k, key)
			last = key
		}
	})
}
