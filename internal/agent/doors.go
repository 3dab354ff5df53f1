package agent

import (
	"encoding/json"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"prearm/internal/checkin"
)

// An addressBook is where the cluster is to be reached. Nodes come and go, so
// what the cluster last said outranks the credential.
type addressBook struct {
	doors    atomic.Pointer[checkin.Doors]
	enrolled []string // the credential's
	dir      folder
	log      *slog.Logger
	writing  sync.Mutex
}

// A doorsRecord says which credential's doors were replaced, so that an installer
// can point the device at another place by changing those.
type doorsRecord struct {
	checkin.Doors
	Replaces []string `json:"replaces"`
}

func openAddressBook(dir folder, enrolled checkin.Doors, log *slog.Logger) *addressBook {
	b := &addressBook{dir: dir, log: log, enrolled: enrolled.UDP}
	b.doors.Store(&enrolled)
	var kept doorsRecord
	data, err := os.ReadFile(dir.path(doorsFile))
	if err == nil && json.Unmarshal(data, &kept) == nil && len(kept.UDP) > 0 && slices.Equal(kept.Replaces, enrolled.UDP) {
		b.doors.Store(&kept.Doors)
	}
	return b
}

// note takes the cluster's word, and writes it down only if it is new.
func (b *addressBook) note(doors *checkin.Doors) {
	b.writing.Lock()
	defer b.writing.Unlock()
	if old := b.doors.Swap(doors); slices.Equal(old.UDP, doors.UDP) && slices.Equal(old.HTTPS, doors.HTTPS) {
		return
	}
	data, err := json.Marshal(doorsRecord{Doors: *doors, Replaces: b.enrolled})
	if err == nil {
		err = b.dir.write(doorsFile, data)
	}
	if err != nil {
		b.log.Warn("the cluster's new addresses will be forgotten at a restart", "why", err)
	}
}
