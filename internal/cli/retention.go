package cli

import (
	"archive/zip"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"prearm/api"
	"prearm/internal/sys/command"
	"prearm/internal/sys/durable"
)

func retentionCommand() *cobra.Command {
	show := remote(&cobra.Command{Use: "show", Short: "Show the retention period, and the exports that hold what was deleted"}, func(s session, _ []string) error {
		return s.showRetention(s.Retention(s.ctx))
	})
	set := byAuthority(&cobra.Command{
		Use:     "set PERIOD",
		Short:   "Set how long reports are kept; none goes until it is exported",
		Example: "  prearm retention set 1100d\n  prearm retention set forever",
		Args:    cobra.ExactArgs(1),
	}, func(s session, args []string) error {
		period, err := parsePeriod(args[0])
		if err != nil {
			return err
		}
		return s.showRetention(s.SetRetention(s.ctx, period))
	})
	var abandon string
	export := byAuthority(&cobra.Command{
		Use:   "export FOLDER",
		Short: "Export what is past the period, verify the files, and delete it from the nodes",
		Long: `Export the reports that are past the retention period, with the closed statements
that rest on them. Each file is synced and read back, and the cluster checks its
checksum. Only then do the nodes delete what it holds, so FOLDER has the only copy.
The exit status is 1 if a statement that is not closed holds up the rest, or a dip
that homes reported and that is no event yet.`,
		Args: cobra.ExactArgs(1),
	}, func(s session, args []string) error {
		var until time.Time
		if abandon != "" {
			if err := until.UnmarshalText([]byte(abandon)); err != nil {
				return fmt.Errorf("--abandon-until %q: write it as 2030-01-01T23:00:00Z", abandon)
			}
		}
		return s.exportExpired(args[0], until)
	})
	export.Flags().StringVar(&abandon, "abandon-until", "", "do not stop for dips up to this `TIME` that are no event; they can then never be settled")
	return command.Group("retention", "Export old reports, and get their disk space back", show, set, export)
}

func parsePeriod(text string) (time.Duration, error) {
	if text == "forever" {
		return 0, nil
	}
	period, err := time.ParseDuration(text)
	if number, ok := strings.CutSuffix(text, "d"); ok {
		var days uint64
		days, err = strconv.ParseUint(number, 10, 15)
		period = time.Duration(days) * 24 * time.Hour
	}
	if err != nil || period < time.Second {
		return 0, fmt.Errorf("period %q: write it as 400d or 36h, or say forever", text)
	}
	return period, nil
}

func (s session) showRetention(r api.Retention, err error) error {
	if err != nil {
		return err
	}
	return s.show(r, func(t table) {
		switch period := r.Period.Duration(); {
		case period == 0:
			t.line("reports are kept for ever")
		case period%(24*time.Hour) == 0:
			t.line("reports are kept for %dd, and then until prearm retention export", period/(24*time.Hour))
		default:
			t.line("reports are kept for %v, and then until prearm retention export", period)
		}
		if len(r.Exports) > 0 {
			t.row("EXPORTED AND DELETED BEFORE", "FILE", "SHA-256")
		}
		for _, x := range r.Exports {
			t.row(when(x.Before), exportName(x.Before, x.SHA256), x.SHA256)
		}
	})
}

// exportName returns an export's file name. That includes part of the checksum, so that no export can
// overwrite another.
func exportName(before time.Time, sum string) string {
	return fmt.Sprintf("before-%s-%.8s.zip", before.UTC().Format("20060102T150405Z"), sum)
}

func (s session) exportExpired(folder string, abandon time.Time) error {
	if err := durable.MakeDir(durable.OS, folder); err != nil {
		return err
	}
	next := api.NextExport{More: true}
	for next.More {
		var err error
		if next, err = s.NextExportAbandoning(s.ctx, abandon); err != nil {
			return err
		}
		if next.Plan == nil {
			break
		}
		sum, err := s.keepExport(folder, *next.Plan)
		if err != nil {
			return fmt.Errorf("exporting, so nothing more was deleted: %w", err)
		}
		if err := s.tellOfLostRevisions(filepath.Join(folder, exportName(next.Plan.Before, sum))); err != nil {
			return fmt.Errorf("reading the export, so nothing more was deleted: %w", err)
		}
		if _, err := s.ConfirmExport(s.ctx, api.ExportReceipt{Plan: *next.Plan, SHA256: sum}); err != nil {
			return fmt.Errorf("keep %s if prearm retention show lists it: %w", exportName(next.Plan.Before, sum), err)
		}
	}
	if err := s.showRetention(s.Retention(s.ctx)); err != nil {
		return err
	}
	return heldUp(next)
}

// heldUp says what keeps the rest from being exported, if anything does.
func heldUp(next api.NextExport) error {
	if dip := next.Missed; dip != nil {
		return command.Broken(fmt.Errorf("%d homes reported one or more dips from %s to %s that are no event: import the recording of all that time with prearm meter import and settle them, or give them all up for good with --abandon-until %[3]s",
			dip.Homes, dip.First.UTC().Format(time.RFC3339), dip.Last.Add(time.Second).UTC().Format(time.RFC3339)))
	}
	if next.Open == 0 {
		return nil
	}
	return command.Broken(fmt.Errorf("event %d is past the period or near it, but its statement is not closed: run prearm settle %[1]d --close, and export again", next.Open))
}

// tellOfLostRevisions names each closed revision of which an export has only a note.
func (s session) tellOfLostRevisions(path string) error {
	export, err := zip.OpenReader(path)
	if err != nil {
		return err
	}
	defer export.Close()
	for _, file := range export.File {
		if revision, lost := strings.CutSuffix(file.Name, "-lost.txt"); lost {
			fmt.Fprintf(s.err, "%s lacks %s, whose reports a restore or an accepted loss took: keep the files that you invoiced\n", path, revision)
		}
	}
	return nil
}

// keepExport makes an export durable, and returns the checksum of what it then reads back.
func (s session) keepExport(folder string, plan api.ExportPlan) (string, error) {
	file, err := os.CreateTemp(folder, ".export.*")
	if err != nil {
		return "", err
	}
	defer os.Remove(file.Name())
	err = s.DownloadExport(s.ctx, plan, &byteCounter{w: file, tell: s.progress("wrote %d MB")})
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return "", err
	}
	sum, err := checksum(file.Name())
	if err != nil {
		return "", err
	}
	if err := os.Rename(file.Name(), filepath.Join(folder, exportName(plan.Before, sum))); err != nil {
		return "", err
	}
	return sum, durable.SyncDir(durable.OS, folder)
}

func checksum(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return hex.EncodeToString(hash.Sum(nil)), err
}
