package history

import "fmt"

// A Sync says that a node's disk had synced a report at a time.
type Sync struct {
	ReportID
	At Time
}

// WriteSyncs records every sync of a report on one node, in any order. A node
// whose disk nobody watched has no such file.
func WriteSyncs(folder Folder, node int, syncs []Sync) error {
	return writeTable(folder, fmt.Sprintf("synced-%04d.bin", node), syncs, func(s Sync, cells []uint64) []uint64 {
		return append(cells, s.Device, s.Number, uint64(s.At))
	})
}

// ReadSyncs returns the syncs of each node that was watched.
func ReadSyncs(folder Folder) ([][]Sync, error) {
	return readTables(folder, "synced-*.bin", 3, func(c []uint64) Sync { return Sync{ReportID{c[0], c[1]}, Time(c[2])} })
}

// Stored is how much of a node's archive one device's reports take.
type Stored struct {
	Device uint64
	Bytes  int
}

// WriteStored records what each device had in a stopped node's archive.
func WriteStored(folder Folder, node int, devices []Stored) error {
	return writeTable(folder, fmt.Sprintf("stored-%04d.bin", node), devices, func(s Stored, cells []uint64) []uint64 {
		return append(cells, s.Device, uint64(s.Bytes))
	})
}

// ReadStored returns what WriteStored wrote, for each node.
func ReadStored(folder Folder) ([][]Stored, error) {
	return readTables(folder, "stored-*.bin", 2, func(c []uint64) Stored { return Stored{c[0], int(c[1])} })
}
