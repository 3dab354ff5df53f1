package gateway

import (
	"math"
	"slices"
	"time"

	"prearm/internal/core/roster"
	"prearm/internal/sys/prefetch"
	"prearm/protocol/checkin"
	"prearm/protocol/seal"
	"prearm/protocol/unit"
)

// keyTimeout is how long a gateway keeps the expanded key, of 768 bytes, of a device that has
// gone quiet. A device mostly returns to the same gateway, so a storm finds its keys ready.
// In time it visits all five, so only the one that it should prefer keeps the key.
const keyTimeout = 2 * time.Minute

// A device's key is never in the processor's cache when it is needed. So it is asked for keysAhead requests before that.
const keysAhead = 3

var keyMemory = prefetch.ReferentsOf[seal.Key]()

const blockSize = 256

// unknown is the position of a device that is not in the cache.
const unknown = -1

// A deviceCache has an entry for each device that has sent this gateway a correctly sealed request.
type deviceCache struct {
	// positions is keyed by id XOR salt, so that whoever steals a node's secret
	// cannot make up ids that collide in it.
	positions roster.Positions
	salt      checkin.DeviceID
	// blocks hold the entries. They never move, so adding many devices at once copies nothing.
	blocks []*[blockSize]cachedDevice
	// secrets are what the keys were derived from.
	secrets []seal.Secret

	prefetched uint64 // keeps the compiler from dropping the reads
}

// useSecrets drops every cached key if the secrets have changed, since one may have been discarded.
func (vs *deviceCache) useSecrets(secrets []seal.Secret) {
	if !slices.Equal(secrets, vs.secrets) {
		vs.secrets = secrets
		vs.forgetKeys(math.MaxInt64)
	}
}

func (vs *deviceCache) at(position int32) *cachedDevice {
	return &vs.blocks[position/blockSize][position%blockSize]
}

func (vs *deviceCache) find(id checkin.DeviceID) int32 {
	if position, ok := vs.positions.Find(id ^ vs.salt); ok {
		return int32(position)
	}
	return unknown
}

// locate sets the arrivals' positions, and prefetches their entries into the processor's cache. Each
// step runs over all of the arrivals, so that their cache misses overlap.
func (vs *deviceCache) locate(arrivals []arrival) {
	for i := range arrivals {
		vs.prefetched += vs.positions.Prefetch(arrivals[i].sender.Device ^ vs.salt)
	}
	for i := range arrivals {
		arrivals[i].position = vs.find(arrivals[i].sender.Device)
	}
	for i := range arrivals {
		if position := arrivals[i].position; position != unknown {
			vs.prefetch(position)
		}
	}
}

// prefetch brings an entry into the processor's cache. It reads one field from each cache line.
func (vs *deviceCache) prefetch(position int32) {
	v := vs.at(position)
	vs.prefetched += uint64(v.epoch) + uint64(v.answered) + uint64(v.reply.data[len(v.reply.data)/2])
}

// key returns the cached key for a request's device and epoch, or zero.
func (vs *deviceCache) key(c *request) seal.Key {
	if c.position == unknown {
		return seal.Key{}
	}
	if v := vs.at(c.position); v.epoch == c.sender.Epoch {
		return v.key
	}
	return seal.Key{}
}

// enter finds or adds the cache entry for a request whose seal has been verified. It stores the key there if the device is a regular.
func (vs *deviceCache) enter(c *request) *cachedDevice {
	if c.position == unknown {
		c.position = vs.find(c.sender.Device) // an earlier copy may have added it
	}
	if c.position == unknown {
		c.position = int32(vs.positions.Len())
		vs.positions.Add(c.sender.Device^vs.salt, int(c.position))
		if c.position%blockSize == 0 {
			vs.blocks = append(vs.blocks, new([blockSize]cachedDevice))
		}
	}
	v := vs.at(c.position)
	v.key = c.key
	if c.visitor {
		v.key = seal.Key{}
	}
	v.epoch = c.sender.Epoch
	return v
}

// forgetKeys drops the keys of devices that have had no request forwarded since the given time.
func (vs *deviceCache) forgetKeys(since unit.Instant) {
	for i := range int32(vs.positions.Len()) {
		if v := vs.at(i); v.credit < since {
			v.key = seal.Key{}
		}
	}
}

// count counts the devices that have had a request forwarded since the given time.
func (vs *deviceCache) count(keys *Keys, since unit.Instant) (homes Homes) {
	for i := range int32(vs.positions.Len()) {
		v := vs.at(i)
		if v.credit < since {
			continue
		}
		homes.Active++
		if keys.outdates(v.epoch) {
			homes.OldKeys++
		}
	}
	return homes
}
