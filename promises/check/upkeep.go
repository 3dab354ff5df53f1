package main

// This file plays and judges the removal of nodes (docs/guides/nodes.md), and takes the backups that restore.go restores.

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

type upkeep struct {
	BackupAt, DrainAt []float64

	prearm, dir string
	mu          sync.Mutex
	commands    []command
}

// A command is one run of the command line. Its name says what it was for.
type command struct {
	Name       string
	Args       []string
	Start, End int64
	Exit       int // -1 if it had to be killed
	Said       string
}

const backsUp, removedNodeStarts = "backs up", "starts a removed node"

// upkeep adds two nodes, and later drains each in a storm and removes it. A backup is taken at the peak of every storm, while a leader is struck.
// For one block, two regions swap their products.
func (t *trial) upkeep() {
	t.Upkeep, t.growth = &upkeep{}, "growth:\n  - {at: 2s, nodes: 2}\n"
	for i := range 4 {
		at := 8 + 52*float64(i) // all load is back before the next, or the swap's old responses would outlast the trial
		storm := t.dip(at, t.between(2, 5), oneOf(t, 49.5, 49.6, 49.7))
		t.Upkeep.BackupAt = append(t.Upkeep.BackupAt, storm+t.between(0, 1))
		if i == 1 || i == 2 {
			t.Upkeep.DrainAt = append(t.Upkeep.DrainAt, storm-t.between(0, 2))
		}
		t.blow(storm+t.between(0, 1), t.between(1, 4), t.leader())
		t.drizzle(storm+10, min(at+53, t.QuietAt), 4)
	}
	t.regions[1].product = "droop"
	t.amendments = append(t.amendments, fmt.Sprintf("  - {at: %.3fs, for: %.3fs, products: {south: static, east: droop}}\n", t.between(30, 70), t.between(61, 75)))
}

func (u *upkeep) path(names ...string) string {
	return filepath.Join(append([]string{u.dir}, names...)...)
}

// run records a command, and reports whether it succeeded.
func (u *upkeep) run(ctx context.Context, name string, args ...string) bool {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	process, start := exec.CommandContext(ctx, u.prearm, args...), time.Now().UnixNano()
	said, err := process.CombinedOutput()
	u.mu.Lock()
	defer u.mu.Unlock()
	u.commands = append(u.commands, command{name, args, start, time.Now().UnixNano(), process.ProcessState.ExitCode(), string(said)})
	return err == nil
}

// backups returns the commands that made one. The first is full, and each other follows the one before.
func backups(commands []command) []command {
	return slices.DeleteFunc(slices.Clone(commands), func(c command) bool { return c.Name != backsUp || c.Exit != 0 })
}

// refused reports whether it ended with a reason, and not with a crash.
func (c command) refused() bool { return c.Exit > 0 && strings.HasPrefix(c.Said, "prearm: ") }

func (c command) file() string { return c.Args[1] }

func (s story) backUp() {
	u := s.trial.Upkeep
	var since []string
	for i, at := range u.BackupAt {
		s.sleep(time.Until(s.due(at)))
		file := u.path(fmt.Sprint(i, ".backup"))
		args := append([]string{"backup", file, "--profile", u.path("sim", "cluster", "operator", "profile.json")}, since...)
		for !u.run(s.ctx, backsUp, args...) {
			if !s.busy() || !s.sleep(time.Second) {
				return
			}
		}
		since = []string{"--since", file}
	}
}

func addedNode(i int) string { return fmt.Sprint("node-", nodes+i) }

// removeNodes asks for each removal from the start of its drain, so it comes at the first moment when it is allowed. It then starts the node again.
func (s story) removeNodes() {
	u := s.trial.Upkeep
	for i, at := range u.DrainAt {
		name := addedNode(i)
		remove := change(http.MethodDelete, nil, "nodes/%s", name).by(authority)
		s.sleep(time.Until(s.due(at)))
		s.insist(change(http.MethodPost, nil, "nodes/%s/drain", name).by(authority))
		for !s.try(remove).ok() {
			if !s.busy() || !s.sleep(200*time.Millisecond) {
				return
			}
		}
		s.everywhere(get("cluster"))
		s.sleep(15 * time.Second)
		folder := u.path("sim", "cluster", name)
		u.run(s.ctx, removedNodeStarts, "node", "--identity", filepath.Join(folder, "identity.json"), "--data", filepath.Join(folder, "data"))
	}
}

// onlyRemovedNodesEnded matches the end of the simulator's log, if all that went wrong is that removed nodes stopped.
var onlyRemovedNodesEnded = regexp.MustCompile(`\nprearm: promises broken: .*\n(node-[56] ended by itself: exit status 1, .*\n)+$`)

// withoutRemovals takes a node's end out of a history, if it ended only once, and said that it had been removed.
func (r *record) withoutRemovals(path, logs string) error {
	var run map[string]json.RawMessage
	if err := readJSON(path, &run); err != nil || r.Upkeep == nil {
		return err
	}
	all := decode[[]map[string]json.RawMessage](run["nodes"])
	for i, node := range all[nodes:] {
		log, _ := os.ReadFile(filepath.Join(logs, addedNode(i)+".log"))
		if len(decode[[]string](node["stops"])) == 1 && strings.Contains(string(log), "has been removed from its cluster") {
			delete(node, "stops")
		}
	}
	run["nodes"], _ = json.Marshal(all)
	return writeJSON(path, run)
}

func (j *judge) removals() {
	if j.Upkeep == nil {
		return
	}
	for i := range j.Upkeep.DrainAt {
		name := addedNode(i)
		removals := j.confirmed("DELETE nodes/" + name)
		if !j.check(63, len(removals) > 0, "a node could not be drained and removed", "%s", name) {
			continue
		}
		j.count["nodes removed"]++
		for _, c := range j.each("DELETE nodes/" + name) {
			j.write(c, 63, "removal "+name, "yes")
		}
	}
	for _, c := range j.confirmed("GET cluster") {
		cluster := decode[struct {
			Nodes []struct {
				ID          int
				Name, State string
			}
			Groups []struct{ Seats []struct{ Node int } }
		}](c.Answer)
		present := map[string]bool{}
		for _, n := range cluster.Nodes {
			present[n.Name] = n.State != "removed"
		}
		for _, g := range cluster.Groups {
			for _, seat := range g.Seats {
				present[fmt.Sprint("node-", seat.Node-1)] = true // the API counts nodes from 1
			}
		}
		for i, at := range j.Upkeep.DrainAt {
			if j.at(c.Start) > at-10 { // it has long been added
				j.readLocal(c, "removal "+addedNode(i), yes(!present[addedNode(i)]))
			}
		}
	}
	for _, c := range j.commands {
		if c.Name == removedNodeStarts {
			j.check(63, c.Exit == 1 && strings.Contains(c.Said, "removed"), "a removed node was not refused", "exit %d: %s", c.Exit, c.Said)
		}
	}
}
