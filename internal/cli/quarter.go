package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"prearm/api"
	"prearm/protocol/contract"
)

func quartersCommand() *cobra.Command {
	cmd := overPeriod(&cobra.Command{Use: "quarters", Short: "Score each quarter-hour of a continuous product, such as FCR-N, against the reference meter"}, func(s session, from, to time.Time) error {
		scores, err := s.QuarterScores(s.ctx, from, to)
		if err != nil {
			return err
		}
		return s.show(scores, func(t table) { printScores(t, scores) })
	})
	cmd.AddCommand(recordsCommand(), logCommand())
	return cmd
}

func printScores(t table, scores []api.QuarterScore) {
	if len(scores) == 0 {
		t.line("no continuous product was sold in that time")
		return
	}
	t.row("FROM", "GROUP", "PRODUCT", "SOLD S", "HELD S", "GAPS S", "ERROR %", "")
	for _, q := range scores {
		verdict := ""
		if q.Error != nil && 100**q.Error > contract.TolerancePercent {
			verdict = "strayed"
		}
		t.row(when(q.From), orDash(q.Group), q.Product, q.Seconds, q.Held, q.Gaps, scaled(q.Error, 0.01, 1, "UNKNOWN"), verdict)
	}
	if slices.ContainsFunc(scores, func(q api.QuarterScore) bool { return q.Error == nil }) {
		t.line("an error is unknown if the log or the meter has a gap in most of the time: prearm quarters log shows which")
	}
}

// regionFile makes a command that saves one region's file of a period in a folder.
func regionFile(cmd *cobra.Command, name func(region string, from, to time.Time) string, open func(s session, region string, from, to time.Time) (io.ReadCloser, error)) *cobra.Command {
	var region, out string
	cmd.Flags().StringVar(&region, "region", "", "the region's `NAME`")
	cmd.Flags().StringVar(&out, "out", ".", "the `DIR` for the file")
	_ = cmd.MarkFlagRequired("region") // it exists
	return overPeriod(cmd, func(s session, from, to time.Time) error {
		to = cmp.Or(to, time.Now().Truncate(time.Second))
		from = cmp.Or(from, to.Round(time.Second).AddDate(0, 0, -1))
		file, err := open(s, region, from, to)
		if err != nil {
			return err
		}
		defer file.Close()
		path := filepath.Join(out, name(region, from.UTC(), to.UTC().Round(time.Second)))
		err = cmp.Or(os.MkdirAll(out, 0o700), s.writeWhole(path, func(w io.Writer) error {
			_, err := io.Copy(w, file)
			return err
		}))
		if err != nil {
			return err
		}
		return s.show(map[string]string{"file": path}, func(t table) { t.line("%s", path) })
	})
}

// inFileName is how the Nordic operators write a time in a file's name.
const inFileName = "20060102T1504"

func recordsCommand() *cobra.Command {
	return regionFile(&cobra.Command{Use: "records", Short: "Save each of a region's homes' records of each quarter-hour, as CSV"},
		func(region string, from, to time.Time) string {
			return fmt.Sprintf("%s-records-%s-%s.csv", region, from.Format(inFileName), to.Format(inFileName))
		},
		func(s session, region string, from, to time.Time) (io.ReadCloser, error) {
			return s.AllTallyRecords(s.ctx, region, from, to)
		})
}

func logCommand() *cobra.Command {
	var area string
	cmd := regionFile(&cobra.Command{Use: "log", Short: "Save a region's power and baseline at each second, in the Nordic operators' format"},
		func(region string, from, to time.Time) string {
			return fmt.Sprintf("%s_Fcrn_Operation_%s_UTC_%s-%s_1000ms_%s.csv", region, area, from.Format(inFileName), to.Format(inFileName), from.Format("20060102"))
		},
		func(s session, region string, from, to time.Time) (io.ReadCloser, error) {
			if area != filepath.Base(area) {
				return nil, errors.New("--area is part of the file's name: give only the bidding zone, such as SE3")
			}
			return s.NordicLog(s.ctx, region, from, to)
		})
	cmd.Flags().StringVar(&area, "area", "area", "the bidding `ZONE`, for the file's name")
	return cmd
}
