package main

// This file restores a trial's last backup once its cluster has stopped (docs/guides/backup.md), and judges what the new one holds.

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"
)

const (
	restores, restoresDamaged, usesOtherTicket = "restores", "restores a damaged backup", "uses another backup's ticket"
	olderToken                                 = "the old cluster's first token"
)

// restore leaves the calls to the new cluster in the folder restored, as a record of their own.
func (u *upkeep) restore(ctx context.Context) error {
	taken := backups(u.commands)
	if len(taken) < len(u.BackupAt) {
		return nil // the judge says so
	}
	defer os.RemoveAll(u.path("work"))
	if err := errors.Join(os.Mkdir(u.path("work"), 0o700), os.Mkdir(u.path("restored"), 0o755), u.chooseAddresses(), u.tryDamaged(ctx, taken)); err != nil {
		return err
	}
	last := taken[len(taken)-1].file()
	if !u.unpack(ctx, restores, taken[0].file(), "first", "--tickets") || !u.unpack(ctx, restores, last, "last", "--tickets") {
		return nil
	}
	u.run(ctx, usesOtherTicket, "restore-node", last, "--ticket", u.path("work", "first", "node-0", "ticket.json"), "--data", u.path("work", "other"))
	log, err := os.Create(u.path("restored", "nodes.log"))
	if err != nil {
		return err
	}
	defer log.Close()
	for node := range nodes {
		folder := u.path("work", "last", fmt.Sprint("node-", node))
		if !u.run(ctx, restores, "restore-node", last, "--ticket", folder+"/ticket.json", "--data", folder+"/data") {
			return nil
		}
		process := exec.Command(u.prearm, "node", "--identity", folder+"/identity.json", "--data", folder+"/data")
		process.Stdout, process.Stderr = log, log
		if err := process.Start(); err != nil {
			return err
		}
		defer func() { _, _ = process.Process.Kill(), process.Wait() }()
	}
	return u.readRestored(ctx)
}

// chooseAddresses gives the new nodes free ports, since another trial may have taken the old ones.
func (u *upkeep) chooseAddresses() error {
	free, err := freeAddresses(3 * nodes)
	if err != nil {
		return err
	}
	return os.WriteFile(u.path("work", "nodes.yaml"), []byte(nodeList(free)), 0o644)
}

func (u *upkeep) unpack(ctx context.Context, name, file, out string, more ...string) bool {
	return u.run(ctx, name, append([]string{
		"restore", file, "--out", u.path("work", out), "--nodes", u.path("work", "nodes.yaml"),
		"--authority", u.path("sim", "cluster", "operator", "authority.json"),
	}, more...)...)
}

// tryDamaged restores a full backup with one bit changed, one that lacks its last byte, and an incremental one alone.
func (u *upkeep) tryDamaged(ctx context.Context, taken []command) error {
	full, errFull := os.ReadFile(taken[0].file())
	increment, err := os.ReadFile(taken[2].file())
	if err = errors.Join(errFull, err); err != nil {
		return err
	}
	edited := slices.Clone(full)
	edited[len(edited)/2] ^= 1
	for i, text := range [][]byte{edited, full[:len(full)-1], increment} {
		if err := os.WriteFile(u.path("work", "damaged"), text, 0o600); err != nil {
			return err
		}
		u.unpack(ctx, restoresDamaged, u.path("work", "damaged"), fmt.Sprint("damaged-", i))
	}
	return nil
}

// readers is how many homes' reports are asked for at once. Each answer takes a tenth of a second or more.
const readers = 4 * nodes

func (u *upkeep) readRestored(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	var old struct{ Token string }
	c, err := newClient(ctx, u.path("restored"), u.path("work", "last", "operator"))
	if err = errors.Join(err, readJSON(u.path("sim", "cluster", "operator", "profile.json"), &old)); err != nil {
		return err
	}
	c.secrets[olderToken] = old.Token
	s := story{operator: &operator{client: c, zero: time.Now()}}
	read := func(node int, r request) []byte {
		for {
			if call := s.ask(node, r); call.ok() || call.refused() || !s.sleep(200*time.Millisecond) {
				return call.Answer
			}
		}
	}
	var all sync.WaitGroup
	for node := range nodes {
		all.Add(1)
		go func() {
			defer all.Done()
			devices := decode[devicePage](read(node, get("devices?limit=10000"))).Devices
			for first := node; first < readers; first += nodes {
				all.Add(1)
				go func() {
					defer all.Done()
					for _, d := range devices { // by id, since an enrolment that was under way at the backup may be in only some nodes' lists
						if int(crc32.ChecksumIEEE([]byte(d.ID))%readers) == first {
							read(node, s.reportsOf(d.ID))
						}
					}
				}()
			}
			read(node, get("contract"))
			read(node, get("tokens"))
			read(node, get("contract").by(olderToken))
			readAudit(func(r request) []byte { return read(node, r) })
			for _, e := range decode[[]event](read(node, get("events?limit=0"))) {
				read(node, get("events/%d/exclusions", e.ID))
				for _, r := range decode[[]statement](read(node, get("events/%d/statements", e.ID))) {
					if r.Revision%nodes == node {
						read(node, get("events/%d/statements/%d/records.csv", e.ID, r.Revision))
					}
				}
			}
		}()
	}
	all.Wait()
	return c.close()
}

func (j *judge) restoration() {
	if j.Upkeep == nil {
		return
	}
	for _, c := range j.commands {
		switch c.Name {
		case restores:
			j.check(127, c.Exit == 0, "a backup does not restore", "%v: %s", c.Args, c.Said)
		case restoresDamaged:
			j.check(75, c.refused(), "a damaged backup was not refused", "%v: %s", c.Args, c.Said)
		case usesOtherTicket:
			j.check(127, c.refused(), "a ticket opened another backup", "%v: %s", c.Args, c.Said)
		}
	}
	taken := backups(j.commands)
	if j.count["backups"] = len(taken); !j.check(64, len(taken) == len(j.Upkeep.BackupAt), "a backup could not be taken", "only %d were", len(taken)) {
		return
	}
	backup, answers := taken[len(taken)-1], map[string]*Call{}
	for _, c := range j.restored {
		j.check(50, c.Status < 500 || c.Status == http.StatusServiceUnavailable, "an internal error", "restored, %s: %s", j.name(c), c.Answer)
		if c.As == olderToken {
			j.check(91, !c.ok(), "a token from before the restore worked unconfirmed", "%s", j.name(c))
		} else if c.ok() {
			answers[c.Path] = c
			j.restoredState(c, backup)
		}
	}
	for _, path := range []string{"devices?limit=10000", "contract", "tokens", "events?limit=0"} {
		j.check(64, answers[path] != nil, "the restored cluster did not answer", "GET %s", path)
	}
	j.restoredHistory(answers, backup)
}

// restoredState judges an answer as if the old cluster had given it while the backup was taken.
func (j *judge) restoredState(c *Call, backup command) {
	read := func(c *Call, key, value string) {
		if r := j.registers[key]; r != nil {
			r.reads = append(r.reads, access{Call: c, value: value, start: backup.Start, end: backup.End, promise: 64})
		}
	}
	shown := map[string]string{}
	switch c.route() {
	case "GET devices":
		for _, d := range decode[devicePage](c.Answer).Devices {
			shown[d.Name] = j.identity(d.applicant)
			if read(c, "revoked "+d.ID, yes(d.State == "revoked")); d.State != "revoked" {
				read(c, "suspended "+d.ID, yes(d.State == "suspended"))
			}
		}
		j.readAll(c, read, "device ", shown)
	case "GET contract":
		for _, b := range decode[contractStatus](c.Answer).Contract.Blocks {
			shown[b.From.UTC().Format(time.RFC3339)] = fmt.Sprint(b.Shares)
		}
		j.readAll(c, read, "block ", shown)
	case "GET tokens":
		for _, t := range decode[[]token](c.Answer) {
			shown[t.Name] = "live"
			j.check(91, t.Unconfirmed || j.registers["token "+t.Name] == nil, "a token from before the restore needs no confirming", "%s in %s", t.Name, j.name(c))
		}
		j.readAll(c, read, "token ", shown)
	case "GET events":
		for _, e := range decode[[]event](c.Answer) {
			if read(c, fmt.Sprint("closed ", e.ID), yes(e.State == "closed")); j.imported(e) {
				shown[slot(e.Start)] = fmt.Sprint(e.Nadir)
			}
		}
		j.readAll(c, read, "dip ", shown)
	case "GET events/*/exclusions":
		for _, x := range decode[[]struct{ Device, Reason string }](c.Answer) {
			shown[x.Device] = x.Reason
		}
		j.readAll(c, read, "exclusion "+c.part(1)+" ", shown)
	}
}

// restoredHistory looks for each report, audit entry and revision that anyone had been shown before the backup.
func (j *judge) restoredHistory(answers map[string]*Call, backup command) {
	listed, hashes := map[string]int{}, map[int]string{}
	for _, c := range answers {
		switch c.route() {
		case "GET devices/*/activations":
			for _, a := range decode[[]struct{ Number int64 }](c.Answer) {
				listed[fmt.Sprint(c.part(1), " ", a.Number)]++
			}
		case "GET audit":
			for _, e := range decode[[]auditEntry](c.Answer) {
				hashes[e.Number] = e.Hash
			}
		}
	}
	for id, h := range j.homes {
		for number, at := range h.saved {
			if at < backup.Start {
				j.count["reports restored"]++
				j.check(127, listed[fmt.Sprint(id, " ", number)] == 1, "a saved report is not restored once", "report %d of %s, saved at %.3f s", number, id, j.at(at))
			}
		}
	}
	for _, c := range j.confirmed("GET audit", "GET events/*/statements/*/records.csv") {
		if c.End > backup.Start {
			continue
		}
		for _, e := range decode[[]auditEntry](c.Answer) {
			j.check(64, hashes[e.Number] == e.Hash, "an audit entry is not restored", "entry %d", e.Number)
		}
		if again := answers[c.Path]; c.File != "" {
			j.check(64, again != nil && again.File == c.File, "a revision's records are not restored", "those of %s", j.name(c))
		}
	}
}
