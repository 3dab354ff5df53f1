package gateway

import (
	"math"
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/seal"
	"prearm/protocol/unit"
)

// keyTimeout is how long a gateway keeps the expanded key, of 768 bytes, of a device that has
// gone quiet. A device mostly returns to the same gateway, so a storm finds its keys ready.
const keyTimeout = 2 * time.Minute

const blockSize = 256

// unknown is the position of a device that has not been here.
const unknown = -1

// deviceCache are the devices that have come with a true key.
type deviceCache struct {
	positions map[checkin.DeviceID]int32
	// blocks never move, so a crowd of newcomers costs no copying.
	blocks []*[blockSize]cachedDevice
	// secrets are what the cache' keys were derived from.
	secrets []seal.Secret
}

// useSecrets forgets every key if the secrets have changed: one may have been destroyed.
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
	if position, ok := vs.positions[id]; ok {
		return position
	}
	return unknown
}

// key returns the key that is kept for a request, or none.
func (vs *deviceCache) key(c *request) seal.Key {
	if c.position == unknown {
		return seal.Key{}
	}
	if v := vs.at(c.position); v.epoch == c.sender.Epoch {
		return v.key
	}
	return seal.Key{}
}

// enter returns the cache entry of a request whose seal is good, and keeps its key.
func (vs *deviceCache) enter(c *request) *cachedDevice {
	if c.position == unknown {
		c.position = vs.find(c.sender.Device) // an earlier copy may have added it
	}
	if c.position == unknown {
		c.position = int32(len(vs.positions))
		vs.positions[c.sender.Device] = c.position
		if c.position%blockSize == 0 {
			vs.blocks = append(vs.blocks, new([blockSize]cachedDevice))
		}
	}
	v := vs.at(c.position)
	v.key = c.key
	v.epoch = c.sender.Epoch
	return v
}

// forgetKeys drops the keys of devices that have had no request forwarded since the given time.
func (vs *deviceCache) forgetKeys(since unit.Instant) {
	for i := range int32(len(vs.positions)) {
		if v := vs.at(i); v.credit < since {
			v.key = seal.Key{}
		}
	}
}
