package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/node/bootstrap"
	"prearm/internal/sys/timetext"
)

// A session is one command's connection to a cluster, and its output.
type session struct {
	*client.Client
	ctx      context.Context
	out, err io.Writer
	json     bool
	// authority is the one that the connection acts as, if any. Its file may be a pipe, which can be read only once.
	authority bootstrap.Authority
}

// remote makes cmd a command that works on a running cluster.
func remote(cmd *cobra.Command, run func(s session, args []string) error) *cobra.Command {
	flags := cmd.Flags()
	flags.String("profile", "", "the operator's profile `FILE` (default $PREARM_PROFILE; $PREARM_TOKEN replaces its token)")
	flags.String("via", "", "ask only the node whose API is at `HOST:PORT`")
	flags.String("authority", "", "act as the holder of the cluster's authority `FILE`, which needs no token")
	if cmd.Annotations[usesAuthority] != "" {
		cmd.Flag("authority").Usage = "the cluster's authority `FILE` (default $PREARM_AUTHORITY)"
	}
	asJSON := flags.Bool("json", false, "print the result as JSON")
	if cmd.Args == nil {
		cmd.Args = cobra.NoArgs
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, authority, err := connect(cmd)
		if err != nil {
			return err
		}
		defer c.Close()
		s := session{c, cmd.Context(), cmd.OutOrStdout(), cmd.ErrOrStderr(), *asJSON, authority}
		flags.Visit(func(f *pflag.Flag) {
			if t, ok := f.Value.(*timeFlag); ok && err == nil {
				err = t.toMarket(s.marketZone)
			}
		})
		if err == nil {
			err = run(s, args)
		}
		if problem, ok := errors.AsType[*api.Problem](err); ok && (problem.Status == http.StatusNotFound && problem.Detail == "" || problem.UnknownParameter() != "") {
			return fmt.Errorf("%w: the cluster does not know this command. If it is being upgraded, that takes prearm cluster commit-upgrade", err)
		}
		return err
	}
	return cmd
}

// usesAuthority is the annotation of a command that reads $PREARM_AUTHORITY: always, since no token is enough, or only if that is set.
const usesAuthority, always, ifSet = "uses-authority", "always", "if-set"

// authorityOnly returns the annotations of a remote command that needs the authority.
func authorityOnly() map[string]string { return map[string]string{usesAuthority: always} }

// byAuthority is like remote, for a command that needs the authority.
func byAuthority(cmd *cobra.Command, run func(s session, args []string) error) *cobra.Command {
	cmd.Annotations = authorityOnly()
	return remote(cmd, run)
}

// loadAuthority reads only a file that the user has named. One that was merely found would lend
// all its powers to somebody who meant to act with a token.
func loadAuthority(cmd *cobra.Command) (bootstrap.Authority, error) {
	path := cmp.Or(cmd.Flag("authority").Value.String(), os.Getenv("PREARM_AUTHORITY"))
	if path == "" {
		return bootstrap.Authority{}, errors.New("this needs the cluster's authority, and no token is enough: give the file with --authority, or set PREARM_AUTHORITY")
	}
	return bootstrap.LoadAuthority(vfs.Default, path)
}

func profilePath(cmd *cobra.Command) string {
	return cmp.Or(cmd.Flag("profile").Value.String(), os.Getenv("PREARM_PROFILE"))
}

func connect(cmd *cobra.Command) (_ *client.Client, authority bootstrap.Authority, _ error) {
	path := profilePath(cmd)
	if path == "" {
		return nil, authority, errors.New("no profile: give --profile or set PREARM_PROFILE to the operator/profile.json that prearm init wrote")
	}
	profile, err := client.LoadProfile(path)
	if err != nil {
		return nil, authority, err
	}
	profile.Token = cmp.Or(os.Getenv("PREARM_TOKEN"), profile.Token)
	if via := cmd.Flag("via").Value.String(); via != "" {
		if _, _, err := net.SplitHostPort(via); err != nil {
			return nil, authority, fmt.Errorf("--via %s: give a node's API address, one of %s", via, strings.Join(profile.Nodes, ", "))
		}
		profile.Nodes = []string{via}
	}
	if use := cmd.Annotations[usesAuthority]; use == always || use == ifSet && os.Getenv("PREARM_AUTHORITY") != "" || cmd.Flag("authority").Changed {
		authority, err = loadAuthority(cmd)
		if err != nil {
			return nil, authority, err
		}
		profile.Token = ""
		if profile, err = authority.Empower(profile); err != nil {
			return nil, authority, err
		}
	}
	c, err := client.New(profile)
	return c, authority, err
}

// suggest completes an argument or a flag from what the cluster says.
func suggest(list func(ctx context.Context, c *client.Client) []string) cobra.CompletionFunc {
	return func(cmd *cobra.Command, _ []string, _ string) ([]string, cobra.ShellCompDirective) {
		c, _, err := connect(cmd)
		if err != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		defer c.Close()
		ctx, cancel := context.WithTimeout(cmd.Context(), 2*time.Second)
		defer cancel()
		return list(ctx, c), cobra.ShellCompDirectiveNoFileComp
	}
}

// show prints a result as JSON if --json was given, and otherwise by calling plain.
func (s session) show(result any, plain func(t table)) error {
	if s.json {
		encoder := json.NewEncoder(s.out)
		encoder.SetIndent("", "  ")
		return encoder.Encode(result)
	}
	t := table{tabwriter.NewWriter(s.out, 0, 0, 2, ' ', 0)}
	plain(t)
	return t.Flush()
}

// A table lines up the cells of rows that follow one another.
type table struct{ *tabwriter.Writer }

func (t table) row(cells ...any) {
	text := make([]string, len(cells))
	for i, cell := range cells {
		text[i] = fmt.Sprint(cell)
	}
	fmt.Fprintln(t, strings.Join(text, "\t"))
}

func (t table) line(format string, args ...any) { fmt.Fprintf(t, format+"\n", args...) }

func when(t time.Time) string {
	if t.IsZero() {
		return "-"
	}
	return t.UTC().Format(time.RFC3339)
}

// progress returns a function that prints the progress of long work. It prints at most once a second,
// and so not at all if the work is quick. It repeats no line.
func (s session) progress(format string) func(args ...any) {
	last, said := time.Now(), ""
	return func(args ...any) {
		if time.Since(last) < time.Second {
			return
		}
		if line := fmt.Sprintf(format, args...); line != said {
			last, said = time.Now(), line
			fmt.Fprintln(s.err, line)
		}
	}
}

// timeFlag reads a time with its zone, or a date. That is the market's in a remote command, and otherwise UTC's.
type timeFlag struct {
	time.Time
	// bare says that it was only a date.
	bare bool
}

func (f *timeFlag) Set(text string) (err error) {
	f.Time, err = time.Parse(time.DateOnly, text)
	if f.bare = err == nil; !f.bare {
		f.Time, err = timetext.Parse(text)
	}
	if err != nil {
		return errors.New("write it as 2027-01-04 or 2027-01-04T12:00:00Z")
	}
	return nil
}

// toMarket has a date stand for the start of the market's day.
func (f *timeFlag) toMarket(marketZone func() (*time.Location, error)) error {
	if !f.bare {
		return nil
	}
	zone, err := marketZone()
	if err == nil {
		f.Time, _ = timetext.Day(f.Time, zone)
	}
	return err
}

func (*timeFlag) Type() string { return "TIME" }

func (f *timeFlag) String() string {
	if f.IsZero() {
		return ""
	}
	return when(f.Time)
}
