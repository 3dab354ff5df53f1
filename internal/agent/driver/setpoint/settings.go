package setpoint

import (
	"encoding/json"
	"os"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"prearm/internal/sys/durable"
)

// putBackTries bounds the tries at a setting that the inverter will not take back.
const putBackTries = 3

// A Setting is some consecutive registers. At counts from the start of the first of the SunSpec models that the inverter has, if any are named.
type Setting struct {
	Model []uint16 `json:"model,omitempty"`
	At    uint16   `json:"at"`
	Words []uint16 `json:"words"`
}

// A loan is what our commands write over, and the timer that they leave there.
type loan struct {
	Found []Setting `json:"found"`
	Timer uint32    `json:"timer_s"`
}

// Settings remembers what a command writes over, so that the owner gets the inverter back as it was (promise 7).
// A timer that is left behind would end the owner's own next command.
type Settings struct {
	loan
	// tries is how often putting them back may yet be tried. inherited says that an earlier agent may have done so.
	tries     int
	inherited bool
	returned  time.Time

	file   string
	saved  atomic.Pointer[loan]
	saving sync.WaitGroup
	disk   sync.Mutex
}

// KeepIn names a file, by which an agent that died in a response is made up for.
func (k *Settings) KeepIn(file string) {
	k.file = file
	if text, err := os.ReadFile(file); err == nil && json.Unmarshal(text, &k.loan) == nil {
		k.tries, k.inherited = putBackTries, true
		k.saved.Store(new(k.loan))
	}
}

// Lent reports whether there may be something to put back.
func (k *Settings) Lent() bool { return k.tries > 0 }

// Borrow comes before each command. It calls read unless the registers may still show our last.
func (k *Settings) Borrow(timer uint32, read func() ([]Setting, error)) (err error) {
	if !k.Lent() && time.Since(k.returned) > MaxShowDelay {
		if k.Found, err = read(); err != nil {
			return err
		}
	}
	k.Timer, k.tries, k.inherited = timer, putBackTries, false
	if k.file != "" && !reflect.DeepEqual(k.saved.Load(), &k.loan) { // so a disk is written only when the owner changes them
		k.saved.Store(new(k.loan))
		k.saving.Go(k.save) // a response does not wait for a disk
	}
	return nil
}

func (k *Settings) save() {
	k.disk.Lock()
	defer k.disk.Unlock()
	text, _ := json.Marshal(k.saved.Load())       // it is only numbers
	_ = durable.Replace(durable.OS, k.file, text) // if that fails, only a crash leaves them behind
}

// PutBack takes a look at the registers. It writes only once they show that our command has ended, which would
// otherwise lose its timer. If another has set a timer since, the settings are theirs.
func (k *Settings) PutBack(h *Hold, s Shown, write func(Setting) error) {
	switch {
	case !k.Lent():
	case s.Timer > k.Timer, k.inherited && !s.Enabled && s.Timer != k.Timer:
		if s.Enabled || !h.Running() && time.Since(h.released) > MaxShowDelay { // until then ours may be yet to show
			k.tries = 0
		}
	case !s.Enabled && !h.Running():
		failed := false
		for _, setting := range k.Found {
			failed = write(setting) != nil || failed
		}
		if k.tries--; !failed {
			k.tries = 0
		}
		k.returned, k.inherited = time.Now(), false
	}
}

// Finish is for a driver that is closing. It calls look, which must call PutBack, until nothing is lent or there is no more hope of that.
func (k *Settings) Finish(h *Hold, look func() error) {
	defer k.saving.Wait()
	for end := time.Now().Add(MaxShowDelay); k.Lent() && !k.inherited && !h.Running() && time.Now().Before(end); {
		if look() != nil {
			return
		}
		if k.Lent() {
			time.Sleep(MaxShowDelay / 10)
		}
	}
}
