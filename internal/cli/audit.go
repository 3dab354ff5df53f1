package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/sys/clock"
	"prearm/internal/sys/command"
)

// auditPollInterval is how far a followed copy may lag the cluster's log.
const auditPollInterval = time.Second

func auditCommand() *cobra.Command {
	var after uint64
	cmd := remote(&cobra.Command{Use: "audit", Short: "List who changed what"}, func(s session, _ []string) error {
		entries, err := s.Audit(s.ctx, after)
		if err != nil {
			return err
		}
		return s.show(entries, func(t table) {
			t.row("NUMBER", "TIME", "WHO", "WHAT")
			for _, e := range entries {
				t.row(e.Number, when(e.Time), e.Actor, e.Action)
			}
		})
	})
	cmd.Flags().Uint64Var(&after, "after", 0, "leave out the changes up to this `NUMBER`")
	cmd.AddCommand(auditCopyCommand(), auditVerifyCommand())
	return cmd
}

func auditCopyCommand() *cobra.Command {
	var follow bool
	cmd := remote(&cobra.Command{
		Use:   "copy FILE",
		Short: "Bring a copy of the audit log up to date, and check the cluster's against it",
		Long: `Bring a copy of the audit log up to date, one JSON entry to a line.

Each entry's hash covers all before it. If the cluster's log no longer continues
the copy, the command leaves the copy as it is and exits with status 1. That is so
after a restore, which forgets entries: keep that copy, and start another.`,
		Args: cobra.ExactArgs(1),
	}, func(s session, args []string) error {
		file, err := os.OpenFile(args[0], os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return err
		}
		defer file.Close()
		// Two writers would each append the same entries, and break the chain for good.
		if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
			return fmt.Errorf("another prearm audit copy is keeping %s up to date: leave it to that one, or stop it first", args[0])
		}
		c := auditCopy{session: s, file: file}
		whole, err := client.ReadAudit(file, func(e api.AuditEntry) { c.last = e })
		if err == nil {
			err = file.Truncate(whole)
		}
		if err == nil {
			err = c.catchUp()
		}
		if err == nil && follow {
			err = c.follow()
		}
		if err != nil {
			return chainError(args[0], err)
		}
		return s.show(c.last, func(t table) { t.line("%s", describeChain(args[0], c.last)) })
	})
	// --follow keeps the copy current, and only a copy shows an edit of the log. It is off because it never returns: turn
	// it on in a service. See journal/access.md.
	cmd.Flags().BoolVar(&follow, "follow", false, "go on copying new entries until interrupted")
	return cmd
}

type auditCopy struct {
	session
	file *os.File
	last api.AuditEntry
	// checked, unless zero, is when the log last had nothing after that.
	checked time.Time
}

func (c *auditCopy) catchUp() error {
	lines := json.NewEncoder(c.file)
	for {
		asked := time.Now().UTC()
		page, err := c.ContinueAudit(c.ctx, c.last)
		if err != nil {
			return err
		}
		if len(page) == 0 {
			c.checked = asked
			return nil
		}
		for _, entry := range page {
			entry.AbsentAt, entry.CopiedAt = c.checked, time.Now().UTC()
			if err := lines.Encode(entry); err != nil {
				return err
			}
			c.last = entry
		}
		if err := c.file.Sync(); err != nil {
			return err
		}
	}
}

// follow copies new entries every second. It retries while the cluster is unavailable, but stops at
// any other refusal, a broken chain, or an error in the file.
func (c *auditCopy) follow() error {
	for clock.Sleep(c.ctx, auditPollInterval) {
		err := c.catchUp()
		problem, answered := errors.AsType[*api.Problem](err)
		_, ofFile := errors.AsType[*os.PathError](err)
		switch {
		case err == nil, c.ctx.Err() != nil:
		case ofFile, errors.Is(err, client.ErrBrokenChain), answered && problem.Status != http.StatusServiceUnavailable:
			return err
		default:
			fmt.Fprintln(c.err, "will try again:", err)
		}
	}
	return nil
}

func auditVerifyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "verify FILE",
		Short: "Check the chain of a copy of the audit log, with no cluster",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var last api.AuditEntry
			if err := readAuditCopy(args[0], func(e api.AuditEntry) { last = e }); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), describeChain(args[0], last))
			return nil
		},
	}
}

func readAuditCopy(path string, visit func(api.AuditEntry)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = client.ReadAudit(file, visit)
	return chainError(path, err)
}

// chainError gives a broken chain its own exit status.
func chainError(path string, err error) error {
	if errors.Is(err, client.ErrBrokenChain) {
		return command.Broken(fmt.Errorf("%s: %w", path, err))
	}
	return err
}

func describeChain(path string, last api.AuditEntry) string {
	return fmt.Sprintf("%s holds an unbroken chain of %d entries; the last hash is %s", path, last.Number, last.Hash)
}
