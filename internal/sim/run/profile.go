package run

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"prearm/internal/sim/rig"
	"prearm/internal/sys/clock"
)

// profile fetches every process's CPU profile over the first storm, or over
// the first seconds of a run that has none, and then its heap profile.
func (c *runner) profile(ctx context.Context, zero time.Time) {
	release, _ := firstRelease(c.scenario)
	if !clock.Sleep(ctx, time.Until(zero.Add(release-stormLead))) {
		return
	}
	addrs := map[string]string{}
	for i, n := range c.cluster.Nodes {
		addrs[rig.NodeName(i)] = n.Pprof
	}
	for _, h := range c.hosts {
		addrs[h.name] = h.pprof
	}
	var all sync.WaitGroup
	for name, addr := range addrs {
		all.Go(func() {
			err := errors.Join(
				os.MkdirAll(c.Out.path(profilesDir), 0o755),
				c.fetch(ctx, fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", addr, stormWindow.Seconds()), name+".cpu.pprof"),
				c.fetch(ctx, fmt.Sprintf("http://%s/debug/pprof/heap", addr), name+".heap.pprof"))
			if err != nil {
				c.log.Printf("no profile of %s: %v", name, err)
			}
		})
	}
	all.Wait()
}

func (c *runner) fetch(ctx context.Context, url, name string) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return errors.New(resp.Status)
	}
	return c.Out.write(filepath.Join(profilesDir, name), func(w io.Writer) error {
		_, err := io.Copy(w, resp.Body)
		return err
	})
}
