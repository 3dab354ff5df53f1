package checkin

import (
	"crypto/sha256"
	"encoding/binary"
)

// Place returns the id of the device with the given name, in a region that
// has the given shards.
func Place(name string, shards []ShardID) DeviceID {
	sum := sha256.Sum256([]byte(name))
	home := shards[binary.BigEndian.Uint64(sum[8:])%uint64(len(shards))]
	return DeviceID(home)<<48 | DeviceID(binary.BigEndian.Uint64(sum[:])>>16)
}
