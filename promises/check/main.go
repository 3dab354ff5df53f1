// Check plays trials against real prearm processes, with simulated homes and busy operators,
// and judges what they sent and got back against PROMISES.md. See README.md.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

const usage = `usage: check play PREARM SEED OUT [TRIAL...]
       check judge PREARM OUT/TRIAL...
       check doctor OUT/TRIAL`

func main() {
	switch args := os.Args[1:]; {
	case len(args) >= 4 && args[0] == "play":
		os.Exit(playAll(args[1], args[2], args[3], args[4:]))
	case len(args) >= 3 && args[0] == "judge":
		os.Exit(judgeAll(args[1], args[2:], nil))
	case len(args) == 2 && args[0] == "doctor":
		os.Exit(doctor(args[1]))
	}
	fmt.Fprintln(os.Stderr, usage)
	os.Exit(2)
}

func playAll(prearm, seedText, out string, only []string) int {
	seed, err := strconv.ParseUint(seedText, 10, 63)
	var trials []*trial
	var dirs []string
	for _, kind := range kinds {
		if len(only) == 0 || slices.Contains(only, kind.name) {
			trials, dirs = append(trials, drawTrial(kind.name, seed, kind.draw)), append(dirs, filepath.Join(out, kind.name))
		}
	}
	if err != nil || len(trials) < len(only) {
		fmt.Fprintln(os.Stderr, "give a number as the seed, and only the trials that README.md names")
		return 2
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	room, mishaps := make(chan bool, atOnce(len(trials), runtime.NumCPU())), make([]error, len(trials))
	fmt.Printf("%d trials, %d at a time, on %d cores\n", len(trials), cap(room), runtime.NumCPU())
	var all sync.WaitGroup
	for i, t := range trials {
		room <- true
		all.Add(1)
		fmt.Printf("playing %s, seed %d\n", t.Name, seed)
		go func() { defer all.Done(); mishaps[i] = t.play(ctx, prearm, dirs[i]); <-room }()
	}
	all.Wait()
	return judgeAll(prearm, dirs, mishaps)
}

// A trial keeps real time. It uses two cores, and a virtual machine can lose a quarter of its own to other tenants.
// It also flushes the disk 700 times a second, which more cores do not help (journal/promise-check/starved-trials.md).
const coresPerTrial, mostAtOnce = 3, 10

// atOnce returns how many trials to play together: as few as take no more rounds than the machine must.
func atOnce(trials, cores int) int {
	most := min(max(cores/coresPerTrial, 1), mostAtOnce)
	rounds := (trials + most - 1) / most
	return (trials + rounds - 1) / rounds
}

// play has the simulator run the nodes, the homes and the faults, and sets the operators to work once the fleet is armed.
func (t *trial) play(ctx context.Context, prearm, dir string) error {
	if _, err := os.Stat(filepath.Join(dir, "trial.json")); err == nil {
		_ = os.RemoveAll(dir) // an earlier trial's
	}
	if err := errors.Join(os.Mkdir(dir, 0o755), writeJSON(filepath.Join(dir, "trial.json"), t)); err != nil {
		return err
	}
	if t.Rescue != nil {
		return t.playRescue(ctx, prearm, dir)
	}
	scenario := filepath.Join(dir, "scenario.yaml")
	if err := os.WriteFile(scenario, []byte(t.scenario(false)), 0o644); err != nil {
		return err
	}
	afterwards := ctx
	ctx, cancel := context.WithTimeout(ctx, time.Duration(t.Duration)*time.Second+4*time.Minute)
	defer cancel()
	program, args := prearm, []string{"sim", "run", scenario, "--out", filepath.Join(dir, "sim")}
	installed, started := filepath.Join(dir, "installed"), func() error { return nil }
	defer os.RemoveAll(installed)
	var err error
	if t.Upgrade != nil {
		t.Upgrade.prearm, t.Upgrade.folder, program = prearm, installation(installed), filepath.Join(installed, "prearm")
		err = t.Upgrade.folder.install(filepath.Join(filepath.Dir(prearm), "release"), "prearm")
	} else if t.Upkeep != nil {
		t.Upkeep.prearm, t.Upkeep.dir = prearm, dir
	} else if t.Mixed {
		program, started, err = t.mixHomes(prearm, dir)
		args = append(args, "--hosts", "2")
	}
	if err != nil {
		return err
	}
	sim := exec.CommandContext(ctx, program, args...)
	said, _ := sim.StdoutPipe()
	sim.Stderr = sim.Stdout
	if err := sim.Start(); err != nil {
		return err
	}
	if err := started(); err != nil {
		return err
	}
	var log strings.Builder
	var worked chan error
	for lines := bufio.NewScanner(said); lines.Scan(); {
		fmt.Fprintln(&log, lines.Text())
		if worked == nil && (strings.HasPrefix(lines.Text(), "armed and steady") || strings.HasPrefix(lines.Text(), "as armed as")) {
			worked = make(chan error, 1)
			go func() { worked <- t.operate(ctx, dir) }()
		}
	}
	// The simulator's own verdict is not used, since it takes the operators' devices for strangers.
	_ = sim.Wait()
	cancel()
	err = errors.New("the fleet was never armed: see sim.log")
	if worked != nil {
		err = <-worked
	}
	if u := t.Upkeep; u != nil {
		err = errors.Join(err, u.restore(afterwards))
		err = errors.Join(err, writeJSON(u.path("commands.json"), u.commands))
	}
	if code := sim.ProcessState.ExitCode(); code != 0 && code != 1 && !t.excuses(log.String()) {
		err = errors.Join(err, fmt.Errorf("the simulator ended with %v: see sim.log", sim.ProcessState))
	} else if os.Getenv("KEEP") == "" {
		_ = os.RemoveAll(filepath.Join(dir, "sim", "cluster"))
	}
	return errors.Join(err, os.WriteFile(filepath.Join(dir, "sim.log"), []byte(log.String()), 0o644))
}

// excuses reports whether the simulator played to the end, and failed only for a reason that the trial gave it.
func (t *trial) excuses(log string) bool {
	return t.Upgrade != nil && onlyDisksUnread.MatchString(log) || t.Growth != nil && onlyRegionUnknown.MatchString(log) ||
		t.Upkeep != nil && onlyRemovedNodesEnded.MatchString(log)
}

func (t *trial) operate(ctx context.Context, dir string) error {
	zero := time.Now().Add(time.Second)
	c, err := newClient(ctx, dir, filepath.Join(dir, "sim", "cluster", "operator"))
	if err != nil {
		return err
	}
	o := &operator{client: c, trial: t, zero: zero, room: make(chan bool, 600), live: map[int]bool{}}
	return errors.Join(story{o, rand.New(rand.NewPCG(t.Seed, t.Uint64()))}.work(), c.close())
}

func judgeAll(prearm string, dirs []string, mishaps []error) (status int) {
	verdicts, errs, room := make([]*verdict, len(dirs)), make([]error, len(dirs)), make(chan bool, runtime.NumCPU())
	var all sync.WaitGroup
	for i, dir := range dirs {
		all.Add(1)
		room <- true
		go func() { defer all.Done(); verdicts[i], errs[i] = judgeTrial(prearm, dir); <-room }()
	}
	all.Wait()
	total := newVerdict()
	for i, v := range verdicts {
		if mishaps != nil {
			errs[i] = errors.Join(mishaps[i], errs[i])
		}
		fmt.Printf("\n== %s\n", filepath.Base(dirs[i]))
		if errs[i] != nil {
			fmt.Printf("COULD NOT BE PLAYED OR JUDGED: %v\n", errs[i])
			status = 2
		}
		if v != nil {
			fmt.Print(v.text(2))
			_ = os.WriteFile(filepath.Join(dirs[i], "verdict.txt"), []byte(v.text(200)), 0o644)
			total.add(v)
		}
	}
	fmt.Printf("\n== all trials\n%s%s", total.counts(), total.table())
	switch broken := total.brokenPromises(); {
	case len(broken) > 0:
		fmt.Printf("BROKEN: promises %v of PROMISES.md\n", broken)
		return 1
	case status == 0:
		fmt.Println("All held.")
	}
	return status
}
