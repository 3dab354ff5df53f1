package main

// This file plays and judges the removal of nodes (docs/guides/nodes.md), and takes the backups that restore.go restores.

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

type upkeep struct {
	BackupAt, DrainAt []float64
	shell
}

const backsUp, removedNodeStarts = "backs up", "starts a removed node"

// upkeep has all load back before the next dip. In hurried some load is always off.
func (t *trial) upkeep() {
	t.choresInDips(4, 52)
	t.swap(t.between(30, 70), t.between(61, 75))
}

func (t *trial) hurried() {
	t.choresInDips(5, 39)
	t.swap(t.between(30, 60), t.between(50, 80))
}

// choresInDips adds two nodes, and later drains each in a storm and removes it. A backup is taken at the peak of every storm, while a leader is struck.
func (t *trial) choresInDips(dips int, apart float64) {
	t.Upkeep, t.growth = &upkeep{}, "growth:\n  - {at: 2s, nodes: 2}\n"
	for i := range dips {
		at := 8 + apart*float64(i)
		storm := t.dip(at, t.between(2, 5), oneOf(t, 49.5, 49.6, 49.7))
		t.Upkeep.BackupAt = append(t.Upkeep.BackupAt, storm+t.between(0, 1))
		if i == 1 || i == dips-2 {
			t.Upkeep.DrainAt = append(t.Upkeep.DrainAt, storm-t.between(0, 2))
		}
		t.blow(storm+t.between(0, 1), t.between(1, 4), t.leader())
		t.drizzle(storm+10, min(at+apart+1, t.QuietAt), 4)
	}
}

// swap has two regions exchange their products for one block.
func (t *trial) swap(at, length float64) {
	t.regions[1].product, t.LateChange = "droop", true
	t.amendments = append(t.amendments, fmt.Sprintf("  - {at: %.3fs, for: %.3fs, products: {south: static, east: droop}}\n", at, max(length, float64(t.lease))))
}

// readAfterChange waits until a lease after the block, and until the last dip's load is back. A change may last as long (promise 12).
func (s story) readAfterChange() {
	s.sleep(time.Until(s.due(s.trial.Duration - 10)))
	s.everywhere(get("regions").tagged(changeOver))
	if s.trial.watchesTelemetry() {
		s.everywhere(get("telemetry").tagged(changeOver))
	}
	s.open.Wait()
}

// afterChanges reports whether a call must show every region with all of its share.
func (t *trial) afterChanges(c *Call) bool {
	return c.Tag == changeOver || c.Tag == final && !t.LateChange
}

// backups returns the commands that made one. The first is full, and each other follows the one before.
func backups(commands []command) []command {
	return slices.DeleteFunc(slices.Clone(commands), func(c command) bool { return c.Name != backsUp || c.Exit != 0 })
}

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
