package rig

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"prearm/api/topology"
	"prearm/internal/sim/proc"
)

const stopGrace = 15 * time.Second

// A Node is one node of the cluster, across all of its restarts. It is a fault.Node.
type Node struct {
	// Site has its name and addresses.
	Site topology.Site
	// Pprof is where it serves profiles, if it was asked to.
	Pprof string

	name, data, offsetFile string
	rateFile               string // empty unless the scenario limits packets
	command                proc.Command
	crowd                  crowd

	mu sync.Mutex
	// lives has every process that the node has been. The last is current,
	// until it is known to have ended.
	lives   []*proc.Process
	current *proc.Process
	stops   []string
	memory  string // a folder that stands for its machine's
}

// Data returns the node's data folder.
func (n *Node) Data() string { return n.data }

// SyncLogs returns the folder of the node's sync logs, which no fault touches.
func (n *Node) SyncLogs() string { return filepath.Join(filepath.Dir(n.offsetFile), n.name+".syncs") }

// Stops returns how the node's process ended, each time that it did so by itself.
func (n *Node) Stops() []string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.stops
}

// Start starts the node on whatever its folder holds.
func (n *Node) Start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.memory == "" {
		n.memory, _ = os.MkdirTemp("/dev/shm", "prearm-rig-") // with none, the node says so and does without
	}
	command := n.command
	command.Env = append(slices.Clone(command.Env), "RUNTIME_DIRECTORY="+n.memory)
	p, err := proc.Start(command)
	if err != nil {
		return err
	}
	n.lives = append(n.lives, p)
	n.current = p
	return nil
}

// process returns the running process, or nil. With last set the caller is about to end it, so its end
// is not recorded in stops.
func (n *Node) process(last bool) *proc.Process {
	n.mu.Lock()
	defer n.mu.Unlock()
	p := n.current
	if p == nil {
		return nil
	}
	select {
	case <-p.Done():
		n.stops = append(n.stops, p.Epitaph())
		p = nil
		n.current = nil
	default:
	}
	if last {
		n.current = nil
	}
	return p
}

// Up reports whether the node's process exists.
func (n *Node) Up() bool { return n.process(false) != nil }

// Kill sends SIGKILL.
func (n *Node) Kill() {
	if p := n.process(true); p != nil {
		p.Kill()
	}
}

// EraseMemory takes from a node that is not running what a loss of power would: all that it keeps outside its disk.
func (n *Node) EraseMemory() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	dir := n.memory
	n.memory = ""
	return os.RemoveAll(dir)
}

// Upgrade sends SIGTERM. From then on the node starts as the stand-in for the next release.
func (n *Node) Upgrade() error {
	switch {
	case n.rateFile != "":
		n.command.Args = append(n.command.Args, "--next")
	case n.command.Args[0] == "node": // and not upgraded already, or the ideal
		n.command.Args = append([]string{"sim", "next-node"}, n.command.Args[1:]...)
	}
	return n.terminate()
}

func (n *Node) terminate() error {
	if p := n.process(true); p != nil && p.Stop(stopGrace) != nil {
		return fmt.Errorf("%s did not stop cleanly: %s", n.name, p.Epitaph())
	}
	return nil
}

func (n *Node) stop() error {
	if err := errors.Join(n.terminate(), n.EraseMemory()); err != nil {
		return err
	}
	var crashed error
	for _, epitaph := range n.Stops() {
		crashed = errors.Join(crashed, fmt.Errorf("%s ended by itself: %s", n.name, epitaph))
	}
	return crashed
}

// Pause sends SIGSTOP.
func (n *Node) Pause() {
	if p := n.process(false); p != nil {
		p.Pause()
	}
}

// Resume sends SIGCONT.
func (n *Node) Resume() {
	if p := n.process(false); p != nil {
		p.Resume()
	}
}

// SetClock writes the file from which the node reads its wall clock's offset.
func (n *Node) SetClock(ahead time.Duration) error { return replaceFile(n.offsetFile, ahead.String()) }

// replaceFile writes a file so that a reader never sees half of it.
func replaceFile(path, text string) error {
	if err := os.WriteFile(path+".new", []byte(text), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

func (n *Node) copyPath(label int) string { return fmt.Sprintf("%s.before-fault-%d", n.data, label) }

// CopyDisk keeps a copy of the data folder.
func (n *Node) CopyDisk(label int) error { return copyFolder(n.copyPath(label), n.data) }

// RestoreDisk puts a copy in the data folder's place.
func (n *Node) RestoreDisk(label int) error {
	if err := os.RemoveAll(n.data); err != nil {
		return err
	}
	return os.Rename(n.copyPath(label), n.data)
}

// WipeDisk empties the data folder.
func (n *Node) WipeDisk() error {
	if err := os.RemoveAll(n.data); err != nil {
		return err
	}
	return os.Mkdir(n.data, 0o700)
}

// Usage returns what the node has used over all of its restarts. Its writes leave out the sync logs,
// which only the simulator asks for.
func (n *Node) Usage() proc.Usage {
	n.mu.Lock()
	defer n.mu.Unlock()
	var total proc.Usage
	for _, p := range n.lives {
		total = total.Plus(p.Usage())
	}
	// Writes to a file system in memory are not counted at all, so the difference could be negative.
	total.Written = max(0, total.Written-sizeOfFiles(n.SyncLogs()))
	return total
}

// sizeOfFiles returns the bytes in the files of a folder, or zero if there is no such folder.
func sizeOfFiles(dir string) (size int64) {
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			size += info.Size()
		}
	}
	return size
}
