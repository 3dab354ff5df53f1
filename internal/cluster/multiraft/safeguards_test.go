package multiraft

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// An edit replaces the one occurrence of some text in a source file.
type edit struct{ file, old, new string }

// Each safeguard comes with the edits that take it out, and a test that must
// then fail. The edits go through the compiler's overlay, so the shipped code
// has no switches.
var safeguards = []struct {
	name, test string
	edits      []edit
}{
	{"the census", "TestAWipedWitnessWaits", []edit{{"census.go", "if !r.warm() {", "if false {"}}},
	{"the census, under random faults", "TestRandomFaults", []edit{{"census.go", "if !r.warm() {", "if false {"}}},
	{"the log floor", "TestAWipedWitnessVotes", []edit{{"census.go", " && !q.last.before(f.last)", ""}}},
	{"the term floor for votes", "TestNoSecondVote", []edit{{"census.go", "q.term > f.term && ", ""}}},
	{"the term floor for appends", "TestAnOldDiskDoesNotServe", []edit{{"replica.go", "g.store.votes.setTerm(f.term)", ""}}},
	{"the quiet start", "TestAVoteDoesNotOutlive/soon", []edit{{"census.go", "Sub(g.opened) < quietStart", "Sub(g.opened) < 0"}}},
	{"the expiry of votes", "TestAVoteDoesNotOutlive/late", []edit{{"campaign.go", "Sub(began) <= voteLife", "Sub(began) >= 0"}}},
	{"the limit on a round", "TestACensusThatSpans", []edit{{"census.go", "Sub(began) > voteLife", "Sub(began) < 0"}}},
	{"the limit on empty disks", "TestThreeEmptyDisks", []edit{{"census.go", "excused > tolerated", "excused > 5"}}},
	{"the second census", "TestAFloorThatNobodyReaches", []edit{{"election.go", "f != nil {", "f != nil && false {"}}},
	{"the fence", "TestASeatsFormerHolder", []edit{{"transport.go", " || seats[seat] != node", ""}}},
	{"history before a snapshot", "TestAWipedNodeGetsAll", []edit{
		{"history.go", "held >= through", "true"}, {"serve.go", "held < at.index", "false"},
	}},
	{"the sync of history", "TestTheClusterComesBack", []edit{{"snapshot.go", "if s.shelf != nil {", "if false {"}, {"store.go", "held < s.snapshot.index", "false"}}},
	{"the check for lost history", "TestADamagedFolder/history", []edit{{"store.go", "held < s.snapshot.index", "false"}}},
	{"the sync of the log", "TestTheClusterComesBack", []edit{{"files.go", "{ return f.SyncData() }", "{ return nil }"}}},
	{"the checksum on entries", "TestACorruptEntry", []edit{{"log.go", "!bytes.HasPrefix(entry.Extensions, entrySum(entry))", "bytes.Equal(nil, entrySum(entry))"}}},
	{"the repair of a full segment", "TestTheLogSurvives", []edit{{"segments.go", "return state, l.unseal(&state)", "return state, nil"}}},
	{"the limit on a commit", "TestAFollowerCommitsOnly", []edit{{"serve.go", "min(req.LeaderCommitIndex, ", "max(req.LeaderCommitIndex, "}}},
	{"skipping what a snapshot covers", "TestALongOverruledLog", []edit{{"serve.go", "\tg.skipSnapshotted(req)\n", ""}}},
	{"the count of synced copies", "TestALeadersUnsynced", []edit{{"ahead.go", "sorted[tolerated] >= index", "sorted[tolerated+1] >= index"}}},
	{"the count of synced copies, under random faults", "TestWhatIsCalledSaved/^.$", []edit{{"ahead.go", "sorted[tolerated] >= index", "sorted[tolerated+1] >= index"}}},
	{"the leader's sync before its copy counts", "TestWhatIsCalledSaved/^.$", []edit{{"ahead.go", "if s.flush() == nil {", "if r.copies.note(s.g.seat, last); s.flush() == nil {"}}},
	{"a deposed leader's syncs", "TestADeposedLeaderVouches", []edit{{"ahead.go", "if r == nil {", "if r == nil && len(s.unsynced()) > 0 {\nr = new(leadership)\n} else if r == nil {"}}},
	{"unsynced entries in the census", "TestACensusHearsOf", []edit{{"store.go", "later(s.log.last(), ", "later(s.log.logStore.last(), "}}},
	{"the log before a snapshot", "TestASnapshotWaits", []edit{{"snapshot.go", "err := s.log.flush()", "err := error(nil)"}}},
	{"heartbeats past a slow disk", "TestSlowDisksCost", []edit{{"serve.go", "len(g.following) > 0", "false"}}},
	{"the skipping of heartbeats", "TestHeartbeatsGoOnly", []edit{{"transport.go", "Sub(last.at) < freshFor", "Sub(last.at) < 0"}}},
	{"the limit on skipping them", "TestSkippedHeartbeats", []edit{{"transport.go", "Sub(last.at) < freshFor", "Sub(last.at) >= 0"}}},
	{"asking for a vote again", "TestSlowDisksCost", []edit{{"campaign.go", "clock.Sleep(c.ctx, probeInterval)", "clock.Sleep(c.ctx, 600*probeInterval)"}}},
	{"stepping aside", "TestAStalledLeader", []edit{{"watchdog.go", "return g.writes.slow.Load()", "return false"}}},
	{"hiding the back-off", "TestALongAbsence", []edit{{"transport.go", "if heartbeat || ", "if heartbeat || true || "}}},
	{"the proof that a skipped entry was not confirmed", "TestAConfirmedEntry", []edit{{"skip.go", "!slices.Contains(resigned, term)", "term == 0"}}},
	{"the resignation before a successor", "TestAnEntryThatNobody", []edit{{"halt.go", "_, _ = g.proposeRecord(r, record{resignation, index}).Wait()", ""}}},
	{"taking back a skipped entry's history", "TestAMendedNode", []edit{{"skip.go", "held < from", "held < 0*from"}}},
	{"hashing the history", "TestAHistoryThatDiffers", []edit{{"compare.go", "if g.store.shelf == nil {", "if true {"}}},
	{"a majority of hashes", "TestWithNoMajority", []edit{{"compare.go", "seats <= tolerated", "seats < tolerated"}}},
	{"three copies before a refill", "TestASeatIsNotEmptied", []edit{{"compare.go", "len(ahead) > tolerated", "len(ahead) > 0"}}},
	{"telling a loss to the survivors", "TestAMachineHearsOfALoss", []edit{{"census.go", "g.store.noteLoss(r.loss())", ""}}},
	{"the canvass", "TestAReturningNode", []edit{{"election.go", "own.fit && backers > tolerated", "own.fit && backers > 0"}, {"election.go", "if better && ", "if false && better && "}}},
}

// Each case is a build, so by default this checks only that the edits still fit.
func TestEachSafeguardIsNeeded(t *testing.T) {
	for _, s := range safeguards {
		t.Run(s.name, func(t *testing.T) {
			overlay := writeOverlay(t, s.edits)
			if os.Getenv("PREARM_LONG") == "" {
				return
			}
			t.Parallel()
			out, err := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet=off", "-failfast", "-run", s.test, ".").CombinedOutput()
			_, failure, failed := strings.Cut(string(out), "--- FAIL")
			if err == nil || !failed {
				t.Fatalf("%s does not fail without it:\n%s", s.test, out)
			}
			t.Logf("without it%.400s", failure)
		})
	}
}

func writeOverlay(t *testing.T, edits []edit) string {
	dir, replace := t.TempDir(), map[string]string{}
	for _, e := range edits {
		source, err := os.ReadFile(cmp.Or(replace[e.file], e.file))
		check(t, err)
		if n := strings.Count(string(source), e.old); n != 1 {
			t.Fatalf("%s has %q %d times; update the edit", e.file, e.old, n)
		}
		replace[e.file] = filepath.Join(dir, e.file)
		check(t, os.WriteFile(replace[e.file], []byte(strings.Replace(string(source), e.old, e.new, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	check(t, err)
	path := filepath.Join(dir, "overlay.json")
	check(t, os.WriteFile(path, overlay, 0o600))
	return path
}
