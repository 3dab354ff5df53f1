package agent

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"prearm/device"
	"prearm/internal/agent/flash"
	"prearm/internal/sys/durable"
	"prearm/protocol/checkin"
)

// A folder is the agent's state on disk. The opt-out and the probe's result have files of their own,
// which can still be read if the SD card has turned read-only.
type folder string

const (
	optOutFile    = "opted-out"
	probeFile     = "probe.json"
	heldFile      = "holding"
	backFile      = "handed-back"
	lateFile      = "responded-late"
	cardFile      = "first-card"
	settingsFile  = "inverter-settings.json"
	keysFile      = "keys.json"
	limitsFile    = "limits.json"
	responsesFile = "responses.json"
	scheduleFile  = "schedule.json"
	shapesFile    = "receipts"
)

func (f folder) path(name string) string { return filepath.Join(string(f), name) }

// isOwn refuses another device's folder, since the probe's result, the keys and the opt-out would be shared.
func (f folder) isOwn(id checkin.DeviceID) error {
	const meterFile = "reference.state" // a reference meter uses none of a device's files, and so may share the folder
	files, _ := os.ReadDir(string(f))   // a folder that is not there is nobody's
	for _, file := range files {
		if name := file.Name(); filepath.Ext(name) == ".state" && name != stateFile(id) && name != meterFile {
			return fmt.Errorf("%s is another device's folder: give each agent a state of its own, or remove %s if that device is gone", f, name)
		}
	}
	if above := folder(filepath.Dir(string(f))); len(files) == 0 && !above.touched(stateFile(id)).IsZero() {
		return fmt.Errorf("this device's files are in %s, with its owner's choices: give that as its state", above)
	}
	return nil
}

func stateFile(id checkin.DeviceID) string { return id.String() + ".state" }

func (f folder) hasState(id checkin.DeviceID) bool { return !f.touched(stateFile(id)).IsZero() }

// openState locks and reads the device's state. One that can only be read comes with the error, since it has
// the fallback that the cluster counts on.
func (f folder) openState(id checkin.DeviceID) (ring *flash.Ring, state device.State, err error) {
	var value []byte
	if err = durable.MakeDir(durable.OS, string(f)); err == nil {
		ring, value, err = flash.Open(f.path(stateFile(id)))
	}
	if errors.Is(err, flash.ErrInUse) {
		return nil, state, fmt.Errorf("%w: stop the agent that is running", err)
	} else if err != nil {
		value, _ = flash.Read(f.path(stateFile(id))) // err says what is wrong
	}
	if value == nil {
		return ring, state, err
	}
	if unknown := state.Decode(value); unknown != nil {
		if ring != nil {
			err = ring.Close()
		}
		return nil, device.State{}, errors.Join(fmt.Errorf("the state in %s is from a later version of prearm: %w", f, unknown), err)
	}
	shapes, _ := flash.Read(f.path(shapesFile)) // it may never have needed one
	state.TakeShapes(shapes)
	return ring, state, err
}

func (f folder) saveShapes(shapes []byte) error {
	ring, _, err := flash.Open(f.path(shapesFile))
	if err != nil {
		return err
	}
	return errors.Join(ring.Save(shapes), ring.Close())
}

// optedOut reports whether the owner has opted out. If the disk cannot say, it assumes so.
func (f folder) optedOut() bool {
	_, err := os.Stat(f.path(optOutFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// setOptedOut makes or removes an empty file, which needs no free block.
func (f folder) setOptedOut(out bool) error {
	if out {
		return f.write(optOutFile, nil)
	}
	if err := os.Remove(f.path(optOutFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDir(durable.OS, string(f))
}

// markHolding touches one of two empty files. They need not outlast a power cut, since the revert timer is
// quicker than a boot. If it fails, the next agent leaves the equipment to that timer.
func (f folder) markHolding(held bool) {
	if held {
		_ = os.WriteFile(f.path(heldFile), nil, 0o600)
	} else {
		_ = os.WriteFile(f.path(backFile), nil, 0o600)
		_ = os.Remove(f.path(heldFile))
	}
}

func (f folder) lastHeld() time.Time   { return f.touched(heldFile) }
func (f folder) handedBack() time.Time { return f.touched(backFile) }

// touched returns when a file was last written, or zero if there is none.
func (f folder) touched(name string) time.Time {
	info, err := os.Stat(f.path(name))
	if err != nil {
		return time.Time{}
	}
	return info.ModTime()
}

// markLate writes a file, or for nil removes it. If that fails, only a restart forgets.
func (f folder) markLate(short *shortfall) {
	if short == nil {
		_ = os.Remove(f.path(lateFile))
		return
	}
	text, _ := json.Marshal(short) // it is two numbers
	if f.write(lateFile, text) != nil {
		_ = f.write(lateFile, nil) // this needs no free block
	}
}

// shortfall returns what markLate wrote. A file that is empty or cannot be read stands for nothing given.
func (f folder) shortfall() *shortfall {
	if f.touched(lateFile).IsZero() {
		return nil
	}
	var short shortfall
	if text, err := os.ReadFile(f.path(lateFile)); err != nil || json.Unmarshal(text, &short) != nil {
		return &shortfall{}
	}
	return &short
}

func (f folder) write(name string, content []byte) error {
	return durable.Replace(durable.OS, f.path(name), content)
}

func (f folder) writeJSON(name string, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return f.write(name, text)
}

// spareSuffix names the second copy of a file that [folder.rewrite] keeps.
const spareSuffix = ".spare"

// oldSuffix names the copy that is about to become the spare.
const oldSuffix = ".old"

// choiceSize is what a file of the owner's choices is padded to, so that it never gives up its block.
const choiceSize = 1 << 10

func padded(text []byte) []byte { return fmt.Appendf(nil, "%-*s", choiceSize, text) }

// reserve takes the room that keepChoice needs, while the disk has it. A failed disk does not stop an agent.
func (f folder) reserve(name string) {
	copies := []string{name + spareSuffix}
	if info, err := os.Stat(f.path(name)); err != nil || info.Size() == 0 {
		copies = append(copies, name+oldSuffix)
	}
	for _, name := range copies {
		if info, err := os.Stat(f.path(name)); err != nil || info.Size() == 0 {
			_ = os.WriteFile(f.path(name), padded(nil), 0o600)
		}
	}
}

// keepChoice saves what the owner has chosen, even on a full disk. If it cannot, it empties the file, which needs no room: an
// earlier choice must not come back at a restart (promise 7).
func (f folder) keepChoice(name string, choice any) error {
	text, err := json.Marshal(choice)
	if err == nil {
		err = f.rewrite(name, padded(text))
	}
	if err != nil {
		_ = f.write(name, nil)
	}
	return err
}

// rewrite is write, for content that does not grow. After the first two it needs no free block: it
// overwrites a spare copy, which then changes places with the file.
func (f folder) rewrite(name string, content []byte) error {
	path, spare, old := f.path(name), f.path(name+spareSuffix), f.path(name+oldSuffix)
	file, err := os.OpenFile(spare, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Truncate(int64(len(content))), file.Sync(), file.Close()); err != nil {
		return err
	}
	// If the old copy cannot be kept, the next write makes a new spare.
	if info, err := os.Stat(path); err == nil && info.Size() > 0 {
		_ = os.Remove(old)
		_ = os.Link(path, old)
	}
	if err := errors.Join(os.Rename(spare, path), durable.SyncDir(durable.OS, string(f))); err != nil {
		return err
	}
	_ = os.Rename(old, spare)
	return nil
}
