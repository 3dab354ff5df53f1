package multiraft

import (
	"os/exec"
	"strings"
	"testing"

	"prearm/internal/sys/depth"
	"prearm/internal/sys/mutant"
)

// here and inStore name a function of this package, or of raftstore.
func here(function, old, new string) mutant.Edit {
	return mutant.Edit{In: "internal/cluster/multiraft:" + function, Old: old, New: new}
}

func inStore(function, old, new string) mutant.Edit {
	return mutant.Edit{In: "internal/cluster/raftstore:" + function, Old: old, New: new}
}

// A safeguard comes with the edits that take it out, and a test that must then fail.
type safeguard struct {
	name, test string
	edits      []mutant.Edit
}

func without(name, test string, edits ...mutant.Edit) safeguard { return safeguard{name, test, edits} }

var safeguards = []safeguard{
	without("the census", "TestAWipedVoterWaits", here("elector.censusRound", "if !s.hasCurrentLeader() {", "if false {")),
	without("the census, under random faults", "TestRandomFaultsLoseNothing/^..?$", here("elector.censusRound", "if !s.hasCurrentLeader() {", "if false {")),
	without("the barrier's log", "TestAWipedVoterVotes", here("voteBarrier.allow", " && !q.last.Before(b.last)", "")),
	without("the barrier's term for votes", "TestNoSecondVote", here("voteBarrier.allow", "q.term > b.term && ", "")),
	without("the barrier's term for appends", "TestAnOldDiskDoesNotServe", here("Replica.startRaft", "rep.store.Votes.SetTerm(barrier.term)", "")),
	without("the quiet start", "TestAVoteDoesNotOutlive/soon", here("elector.quiet", "< quietStartDelay", "< 0")),
	without("the expiry of votes", "TestAVoteDoesNotOutlive/late", here("voteTally.count", "<= voteTimeout", ">= 0")),
	without("the limit on a round", "TestACensusThatSpans", here("elector.censusRound", "> voteTimeout", "< 0")),
	without("the limit on empty disks", "TestThreeEmptyDisks", here("survey.missingDisks", "> maxFaults", "> 5")),
	without("the second census", "TestABarrierThatNoLogPasses", here("elector.reviewBarrier", "!= nil {", "!= nil && false {")),
	without("the fence", "TestASeatsFormerHolder", here("Replica.checkFence", " || seats[seat] != node", "")),
	without("history before a snapshot", "TestAWipedNodeGetsAll",
		here("Replica.sendHistory", "held >= through", "true"), here("Replica.serveInstall", "held < at.Index", "false")),
	without("the sync of history", "TestTheClusterComesBack",
		inStore("Store.SaveSnapshot", "s.Shelf != nil", "false"), inStore("Open", "held < s.snapshot.Index", "false")),
	without("the check for lost history", "TestADamagedFolder/history", inStore("Open", "held < s.snapshot.Index", "false")),
	without("the sync of the log", "TestTheClusterComesBack", inStore("segmentFile.Sync", "f.SyncData()", "nil")),
	without("the checksum on entries", "TestACorruptEntry", inStore("logStore.read", "!bytes.Equal(entry.Extensions, ", "bytes.Equal(nil, ")),
	without("the repair of a full segment", "TestTheLogSurvives", inStore("segmentList.Load", "l.unseal(&state)", "nil")),
	without("the limit on a commit", "TestAFollowerCommitsOnly", here("limitCommitIndex", "min(", "max(")),
	without("skipping what a snapshot covers", "TestAnAppendThatFollows", here("Replica.serveAppend", "rep.skipSnapshotted(req)", "")),
	without("the count of synced copies", "TestALeadersUnsynced", here("syncedCopies.await", "sorted[maxFaults] >= index {\nc.mu", "sorted[maxFaults+1] >= index {\nc.mu")),
	without("the count of synced copies, under random faults", "TestWhatIsCalledSaved/^.$", here("syncedCopies.await", "sorted[maxFaults] >= index {\nc.mu", "sorted[maxFaults+1] >= index {\nc.mu")),
	without("the leader's sync before its copy counts", "TestWhatIsCalledSaved/^.$",
		here("leaderLog.StoreLogs", "if l.Flush() == nil {", "if lead.copies.note(l.rep.seat, last); l.Flush() == nil {")),
	without("a deposed leader's syncs", "TestADeposedLeaderVouches",
		here("leaderLog.StoreLogs", "if lead == nil {", "if lead == nil && l.Unsynced() {\nlead = new(leadership)\n} else if lead == nil {"),
		inStore("EagerLog.Flush", "func (l *EagerLog) Flush", "func (l *EagerLog) Unsynced() bool { return len(l.unsynced()) > 0 }\nfunc (l *EagerLog) Flush")),
	without("unsynced entries in the census", "TestACensusHearsOf", inStore("Store.Last", "s.Log.last()", "s.Log.logStore.last()")),
	without("the log before a snapshot", "TestASnapshotWaits", inStore("Store.SaveSnapshot", "s.Log.Flush()", "error(nil)")),
	without("heartbeats past a slow disk", "TestSlowDisksCost", here("Replica.heartbeatWouldWait", "len(rep.following) > 0", "false")),
	without("asking for a vote again", "TestSlowDisksCost", here("elector.RequestVote", "clock.Sleep(tally.ctx, probeInterval)", "clock.Sleep(tally.ctx, 600*probeInterval)")),
	without("stepping aside", "TestAStalledLeader", here("Replica.slow", "rep.writes.slow.Load()", "false")),
	without("doubting a peer that has just fallen silent", "TestALeaderThatIsFirst", here("peer.steady", "p.answeredWithin(recentAnswerTicks, now)", "true")),
	without("counting a peer that has just hung up", "TestALeaderThatIsFirst", here("Replica.outreached", "!p.answeredWithin(lostPeerTicks, now)", "!p.up")),
	without("doubting a peer that has just returned", "TestALeaderThatIsLast", here("peer.steady", "now-p.upSince >= steadyPeerTicks && ", "")),
	without("giving way to a better placed leader", "TestALeaderThatMustWait", here("Replica.updateSlow", " || badlyPlaced", " || badlyPlaced && false")),
	without("making way after a broken link", "TestALeaderWithABrokenLinkMakesWay", here("Replica.makeWay", "lead.makingWay.Store(true)", "")),
	without("hiding the back-off", "TestALongAbsence", here("transport.AppendEntries", "if isHeartbeat(req) || ", "if true || ")),
	without("the proof that a skipped entry was not confirmed", "TestAConfirmedEntry",
		here("Replica.checkUnconfirmed", "!slices.Contains(resigned, term)", "term == 0")),
	without("the resignation before a successor", "TestAnEntryThatNobody",
		here("Replica.resignLocked", "_, _ = rep.proposeRecord(lead, record{resignation, index}).Wait()", "")),
	without("taking back a skipped entry's history", "TestAMendedNode", here("Replica.rewind", "skipped.from-1", "skipped.to")),
	without("the same, before a snapshot", "TestASeatThatMissesASkip", here("Replica.saveHistory", "(p.after, gapEnd)", "(gapEnd, gapEnd)")),
	without("looking ahead for a skip", "TestASkippedEntryIsNotTried", here("Replica.watchForSkip", "r.kind == skip || r.kind == hold", "r.kind == hold && false")),
	without("the hold before a skip", "TestNoSkipLeavesOut", here("Replica.checkHeld", "applied >= held.from", "applied >= held.from && false")),
	without("stopping at a hold", "TestAHeldSeat", here("Replica.watchForSkip", " || r.kind == hold", "")),
	without("the end of a hold with its term", "TestAHoldEnds", here("Replica.endHolds", " || term < entry.Term", "")),
	without("resuming if a skip is overwritten", "TestASkipThatWasNeverCommitted", here("applier.Apply", "rep.resumeIfNotSkipped()", "")),
	without("hashing the history", "TestAHistoryThatDiffers", here("Replica.hash", "rep.store.Shelf == nil", "true")),
	without("waiting for calm to hash", "TestNoStateIsHashed", here("Replica.comparisonDue", "calm >= calmWait", "true")),
	without("a majority of hashes", "TestWithNoMajority", here("Replica.compare", "rivals > maxFaults", "rivals >= maxFaults")),
	without("three copies before a refill", "TestASeatIsNotEmptied", here("Replica.isCopied", "> maxFaults", "> 0")),
	without("refilling in the order of seats", "TestThreeReplicasThat", here("Replica.heldFor", "seat < rep.seat", "false")),
	without("counting only later seats as copies", "TestThreeReplicasThat", here("Replica.heldFor", "seat < rep.seat", "true")),
	without("telling a loss to the survivors", "TestAMachineHearsOfALoss",
		here("elector.surveyPeers", "rep.hearOfLoss(rep.ctx, s.loss())", "0"), here("Replica.checkLoss", "if senders", "if true {\nreturn nil\n}\nif senders")),
	without("emptying a log that was given up", "TestEntriesThatWereGivenUp", inStore("Loss.GivesUp", "l.Kept.Before(last)", "false")),
	without("emptying one that missed two losses", "TestADiskThatMissedTwo", inStore("Loss.GivesUp", "last.Term < l.Previous", "false")),
	without("comparing before a refill", "TestNoSeatIsFilled", here("transport.awaitCheck", "c.checked.Load() < index", "false")),
	without("the survey before a campaign", "TestAReturningNode",
		here("survey.shouldCampaign", "backers > maxFaults", "backers > 0"), here("survey.shouldCampaign", "if better && ", "if false && better && ")),
}

// Each case is a build, so outside the audit this checks only that the edits still fit.
func TestEachSafeguardIsNeeded(t *testing.T) {
	for _, s := range safeguards {
		t.Run(s.name, func(t *testing.T) {
			overlay := mutant.Plant(t, s.edits...)
			if !depth.Audit() {
				return
			}
			t.Parallel()
			out, err := exec.CommandContext(t.Context(), "go", "test", "-overlay", string(overlay), "-vet=off", "-failfast", "-run", s.test, ".", "../raftstore").CombinedOutput()
			_, failure, failed := strings.Cut(string(out), "--- FAIL")
			if err == nil || !failed {
				t.Fatalf("%s does not fail without it:\n%s", s.test, out)
			}
			t.Logf("without it%.400s", failure)
		})
	}
}
