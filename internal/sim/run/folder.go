package run

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"prearm/internal/sim/check"
	"prearm/internal/sim/history"
	"prearm/internal/sim/report"
	"prearm/internal/sim/scenario"
)

// A Folder is where a run leaves its results.
type Folder string

const (
	historyDir = "history"
	clusterDir = "cluster"
	// simulatedFile marks a cluster that a run made. A real one in its place holds the only copy of its authority.
	simulatedFile = clusterDir + "/simulated"
	logsDir       = "logs"
	profilesDir   = "profiles"
	scenarioFile  = "history/scenario.yaml"
	summaryFile   = "summary.json"
	reportFile    = "report.html"
	usageFile     = "usage.csv"
	costFile      = "cost.json"
)

func (f Folder) path(name string) string { return filepath.Join(string(f), name) }

// History returns the part of the folder that the checker reads.
func (f Folder) History() history.Dir { return history.Dir(f.path(historyDir)) }

// Scenario returns the path of the scenario as it was played.
func (f Folder) Scenario() string { return f.path(scenarioFile) }

// Report returns the path of the report.
func (f Folder) Report() string { return f.path(reportFile) }

// Begin deletes an earlier run's files, and no others, and saves the scenario.
func (f Folder) Begin(s *scenario.Scenario) error {
	_, notOurs := os.Stat(f.Scenario())
	if _, err := os.Lstat(f.path(clusterDir)); err == nil && notOurs == nil {
		_, notOurs = os.Stat(f.path(simulatedFile))
	}
	for _, name := range []string{clusterDir, logsDir, profilesDir, summaryFile, reportFile, usageFile, costFile, historyDir} {
		if _, err := os.Lstat(f.path(name)); err == nil && notOurs != nil {
			return fmt.Errorf("%s is in the way, and is not from an earlier run: move it, or choose another --out", f.path(name))
		}
		if err := os.RemoveAll(f.path(name)); err != nil {
			return err
		}
	}
	if err := errors.Join(os.MkdirAll(f.path(historyDir), 0o755), os.MkdirAll(f.path(logsDir), 0o755)); err != nil {
		return err
	}
	return s.Save(f.Scenario())
}

// markCluster makes the folder for the nodes' folders, as one that a later run may delete.
func (f Folder) markCluster() error {
	return errors.Join(os.Mkdir(f.path(clusterDir), 0o700), os.WriteFile(f.path(simulatedFile), nil, 0o600))
}

// DropCluster removes the nodes' folders, which are large.
func (f Folder) DropCluster() error { return os.RemoveAll(f.path(clusterDir)) }

// Judge checks the history, and writes the summary and the report.
func (f Folder) Judge() (*check.Summary, error) {
	summary, err := check.Judge(f.History())
	if err != nil {
		return nil, fmt.Errorf("check %s: %w", f.History(), err)
	}
	run, err := history.ReadRun(f.History())
	if err != nil {
		return nil, err
	}
	cost, err := os.ReadFile(f.path(costFile))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	costed := struct {
		*check.Summary
		Cost json.RawMessage `json:"cost,omitempty"`
	}{summary, cost}
	return summary, errors.Join(
		f.writeJSON(summaryFile, costed),
		f.write(reportFile, func(w io.Writer) error { return report.Write(w, run, summary) }))
}

// MeasureIdeal writes the summary of a run against the ideal.
func (f Folder) MeasureIdeal() (*check.IdealSummary, error) {
	summary, err := check.MeasureIdeal(f.History())
	if err != nil {
		return nil, fmt.Errorf("measure %s: %w", f.History(), err)
	}
	return summary, f.writeJSON(summaryFile, summary)
}

func (f Folder) writeJSON(name string, v any) error {
	return f.write(name, func(w io.Writer) error {
		encoder := json.NewEncoder(w)
		encoder.SetIndent("", "  ")
		return encoder.Encode(v)
	})
}

func (f Folder) write(name string, fill func(io.Writer) error) error {
	file, err := os.Create(f.path(name))
	if err != nil {
		return err
	}
	return errors.Join(fill(file), file.Close())
}
