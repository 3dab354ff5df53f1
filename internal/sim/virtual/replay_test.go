package virtual

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"prearm/internal/sim/history"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
	"prearm/internal/sys/known"
)

// failedFolder has every schedule that has ever failed, as TEST/SEED.yaml. They are
// files so that they keep their meaning when a test learns to draw something new.
const failedFolder = "testdata/failed"

// eachSeed runs a subtest for each seed that PREARM_SEEDS names, as FIRST-LAST. Otherwise the
// quick run has the first few. The long run has 20 and the audit 200, each with all that have failed.
func eachSeed(t *testing.T, few uint64, test func(t *testing.T, seed uint64)) {
	eachSeedUpTo(t, depth.Choose(few, 20, 200), test)
}

func eachSeedUpTo(t *testing.T, last uint64, test func(t *testing.T, seed uint64)) {
	var seeds []uint64
	first := uint64(1)
	if named := os.Getenv("PREARM_SEEDS"); named != "" {
		if _, err := fmt.Sscanf(named, "%d-%d", &first, &last); err != nil {
			t.Fatalf("PREARM_SEEDS=%s: write it as 100-199", named)
		}
	} else if droop, again := staircaseSeeds(t); again {
		seeds, last = droop, 0
	} else if depth.Long() {
		seeds = failedSeeds(t)
	}
	for seed := first; seed <= last; seed++ {
		seeds = append(seeds, seed)
	}
	slices.Sort(seeds)
	for _, seed := range slices.Compact(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if m, ok := markedSchedules[t.Name()]; ok {
				m.place(t)
			}
			test(t, seed)
		})
	}
}

func failedSeeds(t *testing.T) (seeds []uint64) {
	files, err := filepath.Glob(filepath.Join(failedFolder, t.Name(), "*.yaml"))
	must(t, err)
	for _, file := range files {
		seed, err := strconv.ParseUint(strings.TrimSuffix(filepath.Base(file), ".yaml"), 10, 64)
		must(t, err)
		seeds = append(seeds, seed)
	}
	return seeds
}

// keptOr returns the schedule that is kept for this subtest because it once failed, or
// else the one just drawn. With PREARM_FAILED set, it first keeps the one just drawn.
func keptOr(t *testing.T, drawn *scenario.Scenario) *scenario.Scenario {
	file := filepath.Join(failedFolder, t.Name()+".yaml")
	kept, err := scenario.Load(file)
	if errors.Is(err, fs.ErrNotExist) {
		if os.Getenv("PREARM_FAILED") == "" {
			return drawn
		}
		must(t, os.MkdirAll(filepath.Dir(file), 0o755), drawn.Save(file))
		kept, err = scenario.Load(file)
	}
	must(t, err)
	return kept
}

// explainReplay has a test that fails say how to play it again.
func explainReplay(t *testing.T) {
	t.Cleanup(func() {
		switch order := os.Getenv("PREARM_ORDER"); {
		case !t.Failed():
		case order == "":
			t.Logf("goroutines ran freely; to look for an order that fails every time: scripts/replay %q 1-30", t.Name())
		default:
			t.Logf("to play this run again: scripts/replay %q %s", t.Name(), order)
		}
	})
}

// keepIfFailed has a test that fails leave its scenario and history in a new folder, since a run whose goroutines
// ran freely may never repeat. The folder is in PREARM_FAILURES, or else among the temporary files.
func keepIfFailed(t *testing.T, s *scenario.Scenario, record history.Folder) {
	unplayed := *s // a brief run shortens its scenario
	t.Cleanup(func() {
		if !t.Failed() || known.FailureExpected() {
			return
		}
		dir, err := os.MkdirTemp(os.Getenv("PREARM_FAILURES"), strings.ReplaceAll(t.Name(), "/", "-")+"-")
		must(t, err)
		eachFile(t, record, func(name string, from io.Reader) {
			to, err := history.Dir(filepath.Join(dir, "history")).Create(name)
			must(t, err)
			_, err = io.Copy(to, from)
			must(t, err, to.Close())
		})
		t.Logf("the history is kept: prearm sim check %s", dir)
		must(t, unplayed.Save(filepath.Join(dir, "scenario.yaml")))
	})
}

func eachFile(t *testing.T, record history.Folder, read func(name string, file io.Reader)) {
	names, err := record.Match("*")
	must(t, err)
	for _, name := range names {
		file, err := record.Open(name)
		must(t, err)
		read(name, file)
		must(t, file.Close())
	}
}

// logHash gives, under scripts/replay, a hash by which two runs can be compared.
func logHash(t *testing.T, record history.Folder) {
	if os.Getenv("PREARM_ORDER") == "" {
		return
	}
	hash := sha256.New()
	eachFile(t, record, func(_ string, file io.Reader) {
		_, err := io.Copy(hash, file)
		must(t, err)
	})
	t.Logf("the hash of the history is %x", hash.Sum(nil)[:8])
}

// V3003. A file that does not load would otherwise be found only by the run that is to play it.
func TestEveryKeptScheduleLoads(t *testing.T) {
	must(t, filepath.WalkDir(failedFolder, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			_, err = scenario.Load(path)
		}
		return err
	}))
}
