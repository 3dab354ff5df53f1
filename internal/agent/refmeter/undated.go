package refmeter

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"prearm/api"
	"prearm/internal/sys/clock"
)

const (
	// A refused dip is offered after firstOffer, and then after twice as long each time, up to lastOffer. Its homes may report much later.
	firstOffer, lastOffer = 5 * time.Second, time.Hour
	// refusedName has a recording's first time, its boot, and the boots before and after that, or zeros.
	refusedName = "%d-%d-after-%d-before-%d.csv"
	// datedSuffix is added to the name of a recording that the cluster has taken.
	datedSuffix = ".dated"
)

// offerRefused asks the cluster to date each refused recording, until ctx ends (promise 10).
func (m *Meter) offerRefused(ctx context.Context) {
	var offered []string
	var wait, waited time.Duration
	for clock.Sleep(ctx, firstOffer) {
		files := m.refusedFiles()
		if waited += firstOffer; !slices.Equal(files, offered) {
			wait = 0
		} else if waited < wait {
			continue
		}
		offered, waited, wait = files, 0, min(max(2*wait, firstOffer), lastOffer)
		for _, file := range files {
			if err := m.offer(ctx, filepath.Join(m.State, file)); err != nil {
				m.Log.Warn("a refused dip has no date yet", "recording", file, "error", err)
			} else {
				m.Log.Info("the homes' reports have dated a refused dip", "recording", file+datedSuffix)
			}
		}
	}
}

func (m *Meter) offer(ctx context.Context, path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var recording api.Undated
	_, _ = fmt.Sscanf(filepath.Base(path), refusedName, new(int64), new(uint64), &recording.AfterBoot, &recording.BeforeBoot) // an earlier release named neither
	_, rows, _ := strings.Cut(string(text), "\n")
	for row := range strings.FieldsSeq(rows) {
		date, frequency, _ := strings.Cut(row, ",")
		at, badDate := time.Parse(time.RFC3339, date)
		hz, badFrequency := strconv.ParseFloat(frequency, 64)
		if err := cmp.Or(badDate, badFrequency); err != nil {
			return err
		}
		recording.Samples = append(recording.Samples, api.Sample{Time: at, Hz: hz})
	}
	if err := m.PostUndated(ctx, recording); err != nil {
		return err
	}
	return os.Rename(path, path+datedSuffix)
}
