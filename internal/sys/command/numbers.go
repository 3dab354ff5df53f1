package command

import (
	"errors"
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	wholeType   = regexp.MustCompile(`^u?int\d*$`)
	wholeNumber = regexp.MustCompile(`^(?:\+|(-))?0*(\d+)$`)
)

// A decimal is a flag for a whole number. Left to itself, pflag reads 010 as eight.
type decimal struct{ pflag.Value }

func (d decimal) Set(text string) error {
	parts := wholeNumber.FindStringSubmatch(text)
	if parts == nil {
		return errors.New("give a whole number, in decimal digits")
	}
	return d.Value.Set(parts[1] + parts[2])
}

// readDecimals has every flag of cmd, and of the commands below it, read whole numbers in base ten.
func readDecimals(cmd *cobra.Command) {
	for _, below := range cmd.Commands() {
		readDecimals(below)
	}
	for _, flags := range []*pflag.FlagSet{cmd.Flags(), cmd.PersistentFlags()} {
		flags.VisitAll(func(f *pflag.Flag) {
			if wholeType.MatchString(f.Value.Type()) {
				f.Value = decimal{f.Value}
			}
		})
	}
}
