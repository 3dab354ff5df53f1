package main

// This file runs a pilot fleet with no simulator, as docs/tutorial.md does: five nodes, the reference meter, and real agents with emulated batteries.

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"time"
)

const (
	pilotHomes  = 6
	pilotRating = 5000
	// One home is enrolled with a lower rating than its battery's.
	smallHome, lowRating = 0, 500
	pilotFile            = `name: pilot
regions: [{name: home, mw: 0.018}]
contract: {product: static, lease: 24s}
envelope: {slow_restore: false}
`
)

type pilot struct {
	shell
	ctx     context.Context
	abandon func() // ends ctx, once a step has failed on which the rest depend
	// These are addresses.
	batteries, pages []string
	nowhere          string
	running          map[string]*daemon
	mishaps          []error // each keeps the trial from being judged
	draws            []draw
}

type daemon struct {
	*exec.Cmd
	ended chan bool
}

// A draw is what a home's battery said that it had begun to take. It is negative in a response.
type draw struct {
	Home      int
	At, Watts int64
}

func homeName(home int) string { return fmt.Sprint("home-", home) }
func nodeName(node int) string { return fmt.Sprint("node-", node) }

func (p *pilot) need(err error) bool {
	if err != nil {
		p.mishaps = append(p.mishaps, err)
	}
	return err == nil
}

func (p *pilot) write(name, format string, args ...any) {
	p.need(os.WriteFile(p.path("work", name), fmt.Appendf(nil, format, args...), 0o600))
}

// start runs a program until it is killed, and adds what it says to logs/NAME.log.
func (p *pilot) start(name string, process *exec.Cmd) {
	log, err := os.OpenFile(p.path("logs", name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if !p.need(err) {
		return
	}
	defer log.Close()
	process.Cancel = nil // stop ends it
	if process.Stdout = log; process.Stderr == nil {
		process.Stderr = log
	}
	if p.ctx.Err() == nil && p.need(process.Start()) {
		d := &daemon{process, make(chan bool)}
		p.running[name] = d
		go func() { _ = d.Wait(); close(d.ended) }()
	}
}

// end kills a program, and reports whether it was still running.
func (p *pilot) end(name string) bool {
	d := p.running[name]
	if delete(p.running, name); d == nil {
		return false
	}
	alive := d.Process.Kill() == nil
	<-d.ended
	return alive
}

func (p *pilot) kill(name string) {
	if p.running[name] != nil && !p.end(name) {
		p.need(fmt.Errorf("%s ended by itself: see its log", name))
	}
}

func (p *pilot) stop() error {
	for name := range p.running {
		p.kill(name)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return errors.Join(append(p.mishaps, writeJSON(p.path("commands.json"), p.commands), writeJSON(p.path("draws.json"), p.draws))...)
}

func nodeArgs(folder string, node int) []string {
	folder += "/" + nodeName(node)
	return []string{"node", "--identity", folder + "/identity.json", "--data", folder + "/data"}
}

func (p *pilot) startNode(folder string, node int) {
	p.start(nodeName(node), p.program(p.ctx, nodeArgs(folder, node)...))
}

// startCluster starts the nodes that a command has written to a folder, and has later commands use that folder's operator.
func (p *pilot) startCluster(folder string) {
	p.env = []string{"PREARM_PROFILE=" + folder + "/operator/profile.json", "PREARM_AUTHORITY=" + folder + "/operator/authority.json"}
	for node := range nodes {
		p.startNode(folder, node)
	}
}

// found starts the cluster, and the meter.
func (p *pilot) found() error {
	free, err := freeAddresses(3*nodes + 2*pilotHomes + 2)
	if err = errors.Join(err, os.Mkdir(p.work, 0o700), os.Mkdir(p.path("logs"), 0o755)); err != nil {
		return err
	}
	sensor := free[len(free)-1]
	p.nowhere = free[len(free)-2]
	p.batteries, p.pages = free[3*nodes:], free[3*nodes+pilotHomes:]
	p.write("cluster.yaml", "%s", pilotFile+nodeList(free))
	p.follow("init", "cluster.yaml", "--out", "first")
	p.startCluster("first")
	p.start("sensor", p.program(p.ctx, "emulate", "meter", "--address", sensor))
	p.write("meter.yaml", "profile: first/operator/profile.json\nstate: meter-state\nfrequency: {modbus: {url: 'tcp://%s', register: 70, table: input, format: float32}}\n", sensor)
	p.start("meter", p.program(p.ctx, "agent", "meter", "meter.yaml"))
	return errors.Join(p.mishaps...)
}

const followsGuide, awaitsCluster = "follows a guide", "tries while the cluster starts"

// follow runs a command that a guide gives, and returns what it said.
func (p *pilot) follow(args ...string) string { return p.step(followsGuide, args...) }

func (p *pilot) step(name string, args ...string) string {
	if p.ctx.Err() != nil {
		return ""
	}
	c := p.outcome(p.ctx, name, args...)
	if c.Exit != 0 {
		p.abandon()
	}
	return c.Said
}

// followUntil is for a command that a guide repeats until it works.
func (p *pilot) followUntil(args ...string) {
	for end := time.Now().Add(time.Minute); time.Now().Before(end) && p.ctx.Err() == nil; time.Sleep(time.Second) {
		if p.run(p.ctx, awaitsCluster, args...) {
			return
		}
	}
	p.follow(args...)
}

func (p *pilot) startBattery(home int) {
	process := p.program(p.ctx, "emulate", "inverter", "--address", p.batteries[home])
	said, err := process.StderrPipe()
	if !p.need(err) {
		return
	}
	p.start(fmt.Sprint("battery-", home), process)
	go func() {
		for lines := bufio.NewScanner(said); lines.Scan(); {
			d := draw{Home: home, At: time.Now().UnixNano()}
			if _, err := fmt.Sscanf(lines.Text(), "%s the inverter draws %d W", new(string), &d.Watts); err == nil {
				p.mu.Lock()
				p.draws = append(p.draws, d)
				p.mu.Unlock()
			}
		}
	}()
}

func (p *pilot) configure(home int, more string) {
	name := homeName(home)
	p.write(name+".yaml", "credential: %s.json\nkey: %[1]s.key\nstate: %[1]s-state\nbattery: {url: 'tcp://%s'}\npage: {listen: %q}\n%s", name, p.batteries[home], p.pages[home], more)
}

func (p *pilot) startAgent(home int) {
	p.start(homeName(home), p.program(p.ctx, "agent", "run", homeName(home)+".yaml"))
}

// connect enrols some homes, probes their batteries, and starts their agents.
func (p *pilot) connect(homes ...int) {
	var probes sync.WaitGroup
	for _, home := range homes {
		name, rating := homeName(home), map[bool]int{true: lowRating, false: pilotRating}[home == smallHome]
		p.startBattery(home)
		p.write(name+".csv", "name,region,kind,rating_w,public_key\n%s,home,battery,%d,%s\n", name, rating, strings.TrimSpace(p.follow("agent", "keygen", name+".key")))
		p.configure(home, "")
		p.followUntil("device", "enroll", name+".csv", "--out", name+".json")
		probes.Add(1)
		go func() { defer probes.Done(); p.follow("agent", "probe", name+".yaml") }()
	}
	probes.Wait()
	for _, home := range homes {
		p.startAgent(home)
	}
}
