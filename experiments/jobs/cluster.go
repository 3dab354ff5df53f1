package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"

	"prearm/internal/sim/proc"
)

const nodes = 5

type cluster struct {
	root         string
	newestBackup string
	ports        proc.Ports
	pprof        [nodes]string
	nodes        [nodes]*proc.Process
	// out is the last command's output, and used is the processor time of all commands so far.
	out  bytes.Buffer
	used time.Duration
	// peak is the last command's memory, in bytes.
	peak int64
}

func found() *cluster {
	c := &cluster{root: "c"}
	next := func() string { return must(c.ports.Next()) }
	spec := []byte("name: jobs\ncontract: {}\nnodes:\n")
	for i := range nodes {
		spec = fmt.Appendf(spec, "  - {name: n%d, mesh: %q, gateway: %q, api: %q, zone: z%d}\n", i, next(), next(), next(), i%3)
		c.pprof[i] = next()
	}
	spec = append(spec, "regions:\n"...)
	for r, each := 0, *homes / *regions; r < *regions; r++ {
		spec = fmt.Appendf(spec, "  - {name: r%d, devices: %d, mw: %.3f}\n", r, each, float64(each)*0.00075)
	}
	check(os.WriteFile("cluster.yaml", spec, 0o600))
	check(c.run("init cluster.yaml --out c"))
	for i := range nodes {
		c.start(i)
	}
	check(c.whole())
	return c
}

func resume() *cluster {
	c := &cluster{root: "c"}
	for i := range nodes {
		c.start(i)
	}
	check(c.whole())
	return c
}

func (c *cluster) start(i int) {
	args := fmt.Sprintf("node --identity %s/n%d/identity.json --data %[1]s/n%[2]d/data --pprof=%s", c.root, i, c.pprof[i])
	c.nodes[i] = must(proc.Start(proc.Command{Path: *program, Args: strings.Fields(args), Log: fmt.Sprintf("n%d.log", i)}))
}

// allCores lists those with which this program was started.
var allCores = func() string {
	own, _ := proc.Cores() // only Linux says, and only it has taskset
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(own), "[]"), " ", ",")
}()

// confine keeps this process, its later children and the given nodes to some cores, if -cores was given.
func confine(list string, nodes ...*proc.Process) {
	if *cores == "" {
		return
	}
	ids := []int{os.Getpid()}
	for _, n := range nodes {
		ids = append(ids, n.ID())
	}
	for _, id := range append(ids, ids...) { // twice, for any thread that began meanwhile
		check(exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", list, fmt.Sprint(id)).Run())
	}
}

func (c *cluster) stop() {
	for _, n := range c.nodes {
		n.Kill()
	}
	c.ports.Close()
}

func (c *cluster) run(args string) error {
	var chatter bytes.Buffer
	c.out.Reset()
	cmd := exec.Command(*program, strings.Fields(args)...)
	cmd.Env = append(os.Environ(), "PREARM_PROFILE="+c.root+"/operator/profile.json")
	cmd.Stdout, cmd.Stderr = &c.out, &chatter
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("prearm %s: %w: %s", args, err, chatter.Bytes()[max(chatter.Len()-500, 0):])
	}
	c.peak = int64(cmd.ProcessState.SysUsage().(*syscall.Rusage).Maxrss) << 10 //nolint:unconvert // it has 32 bits on some processors
	c.used += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	return nil
}

func (c *cluster) job(label, args string) { c.timed(label, func() error { return c.run(args) }) }

func (c *cluster) timed(label string, job func() error) {
	began, nodesBefore, before := time.Now(), c.nodesUsed(), c.used
	check(job())
	fmt.Printf("%-22s %7.2f %6.1f %5.1f\n", label, time.Since(began).Seconds(), (c.nodesUsed() - nodesBefore).Seconds(), (c.used - before).Seconds())
}

func (c *cluster) nodesUsed() (all time.Duration) {
	for _, n := range c.nodes {
		all += n.Usage().CPU
	}
	return all
}

// rest waits for four seconds in which the nodes use under a core and a half between them.
func (c *cluster) rest() error {
	const window = int(4 * time.Second / retryInterval)
	var used []time.Duration
	return retry(func() error {
		used = append(used, c.nodesUsed())
		if newest := len(used) - 1; newest < window || used[newest]-used[newest-window] > 6*time.Second {
			return errors.New("the nodes do not rest")
		}
		return nil
	})
}

// whole waits until the cluster could lose two nodes.
func (c *cluster) whole() error {
	return retry(func() error {
		var status struct {
			Cluster struct {
				CanLose int `json:"can_lose"`
			}
		}
		err := errors.Join(c.run("status --json"), json.Unmarshal(c.out.Bytes(), &status))
		if status.Cluster.CanLose < 2 {
			return errors.Join(errors.New("the cluster is not whole"), err)
		}
		return nil
	})
}

const retryInterval = 200 * time.Millisecond

func retry(try func() error) error {
	for end := time.Now().Add(5 * time.Minute); ; time.Sleep(retryInterval) {
		if err := try(); err == nil || time.Now().After(end) {
			return err
		}
	}
}

// profile runs a stage, and saves a profile of each of its seconds from each node.
func (c *cluster) profile(stage string, run func()) {
	var fetching sync.WaitGroup
	defer fetching.Wait()
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	for i := 0; i < nodes && *profiles != ""; i++ {
		fetching.Go(func() {
			for second := 0; ctx.Err() == nil; second++ {
				if save("http://"+c.pprof[i]+"/debug/pprof/profile?seconds=1", fmt.Sprintf("%s/%s-%d-%d.pprof", *profiles, stage, i, second)) != nil {
					time.Sleep(100 * time.Millisecond) // the node is down
				}
			}
		})
	}
	run()
}

func save(url, path string) error {
	reply, err := http.Get(url)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(path, body, 0o600)
}
