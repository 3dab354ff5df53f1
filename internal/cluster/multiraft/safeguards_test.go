package multiraft

import (
	"os/exec"
	"strings"
	"testing"

	"prearm/internal/sys/depth"
	"prearm/internal/sys/mutant"
)

// here, inStore and inLocker name a function of this package, of raftstore or of locker.
func here(function, old, new string) mutant.Edit {
	return mutant.Edit{In: "internal/cluster/multiraft:" + function, Old: old, New: new}
}

func inStore(function, old, new string) mutant.Edit {
	return mutant.Edit{In: "internal/cluster/raftstore:" + function, Old: old, New: new}
}

func inLocker(function, old, new string) mutant.Edit {
	return mutant.Edit{In: "internal/cluster/locker:" + function, Old: old, New: new}
}

// A safeguard comes with the edits that take it out, and a test that must then fail.
type safeguard struct {
	name, test string
	edits      []mutant.Edit
}

func without(name, test string, edits ...mutant.Edit) safeguard { return safeguard{name, test, edits} }

var leaderCountsUnsynced = here("Replica.routeResponses", "if unsynced.Wait(rep.ctx) == nil {", "go unsynced.Wait(rep.ctx)\nif true {")

var appliesBeforeTheBarrier = here("Replica.refilled", "if rep.store.Last()", "if false && rep.store.Last()")

// Generations and leaps each stop some histories that an older rule stops too. That rule's test needs both taken out.
var (
	withoutGenerations = here("roster.learn", "case m.generation <= r.latest[m.node]:", "case true:")
	withoutLeaps       = here("Host.lapses", "v.leaps.Add(1)", "")
)

var safeguards = []safeguard{
	without("the census", "TestAWipedVoterWaits", here("elector.censusRound", "if !s.hasCurrentLeader() {", "if false {")),
	without("the census, under random faults", "TestRandomFaultsLoseNothing/^..?$", here("elector.censusRound", "if !s.hasCurrentLeader() {", "if false {")),
	without("the barrier's log", "TestAWipedVoterVotes", here("voteBarrier.allow", " && !q.last.Before(b.last)", "")),
	without("the barrier's term for votes", "TestNoSecondVote", here("voteBarrier.allow", "q.term > b.term && ", "")),
	without("the barrier's term for appends", "TestAnOldDiskDoesNotServe", here("Replica.startRaft", "barrier.term > rep.term()", "false")),
	without("the quiet start", "TestAVoteDoesNotOutlive/soon", here("elector.quiet", "< quietStartDelay", "< 0"), withoutGenerations),
	without("the expiry of votes", "TestAVoteDoesNotOutlive/late", here("voteTally.count", "<= voteTimeout", ">= 0"), withoutGenerations),
	without("the limit on a round", "TestACensusThatSpans", here("elector.censusRound", "> voteTimeout", "< 0"), withoutLeaps),
	without("the limit on empty disks", "TestThreeEmptyDisks", here("survey.missingDisks", "> maxFaults", "> 5")),
	without("counting a damaged disk as lost", "TestADamagedLogCounts", here("survey.lostDisks", " || !a.whole", "")),
	without("the same, for one that is half refilled", "TestADiskThatIsHalf", appliesBeforeTheBarrier),
	without("the same, for an heir's copy", "TestACopyOfADamaged", here("Replica.adopt", "(e.whole)", "(true)")),
	without("applying nothing before the barrier", "TestAHeldSeatThatLoses", appliesBeforeTheBarrier),
	without("the second census", "TestABarrierThatNoLogPasses", here("elector.reviewBarrier", "!= nil {", "!= nil && false {")),
	without("shunning others while pledged", "TestAPledgedSeat", here("Replica.checkFence", "rep.bond.Load().shuns(node)", "false")),
	without("both witnesses", "TestAPledgeThatHasEnded/taken", here("survey.pledgedBarrier", "== maxFaults", "== 1")),
	without("one heir to a pledge", "TestAPledgeThatHasEnded/made", here("testimony.show", " && w.heir == 0", "")),
	without("the expiry of a declaration", "TestAPledgeThatHasEnded/renewed", here("Replica.keepPledge", "b.void.Store(false)", "")),
	without("the log in a pledge", "TestAPledgeTells", here("survey.pledgedBarrier", "a.pledge.barrier.last", "b.last")),
	without("the token of a pledge", "TestAPledgeThatComesLate", here("Replica.servePledge", " || token != t.seats[from].token", "")),
	without("the note before an acknowledgement", "TestNoNoteExcuses/the_machine", here("incoming.awaitReply", " || !in.rep.remember()", "")),
	without("the note before a leader's copy counts", "TestNoNoteExcuses/it_led", here("Replica.routeResponses", "rep.remember()", "")),
	without("vouching for a note", "TestNoNoteExcuses/a_clone", here("survey.isVouchedFor", " && slices.Contains(n.runs, s.answers[other].holders[seat])", "")),
	without("the second voucher", "TestNoNoteExcuses/a_clone", here("survey.isVouchedFor", ">= maxFaults", ">= 1")),
	without("the check of the machine's clock", "TestNoNoteExcuses/a_snapshot", inLocker("slip", "by > maxSlip", "false")),
	without("one place for a note", "TestNoNoteExcuses/a_note", inLocker("Locker.withdraw", "l.put(item{key: it.key}) != nil", "it.note == nil"), inLocker("Locker.Leave", "len(l.pick(all)) > 0 && ", "")),
	without("the count of starts", "TestAVoucherWhoseDisk", inLocker("Locker.accept", "it.start < l.start-1", "false")),
	without("doubting the vouchers", "TestAVoucherThatIsDoubted", here("survey.trusted", "s.isVouchedFor(seat, seats)", "s.isVouchedFor(seat, slices.DeleteFunc([]int{0, 1, 2, 3, 4}, func(i int) bool { return s.answers[i] == nil }))")),
	without("the pledge in a note", "TestANoteDoesNotOutlive", here("survey.isVouchedFor", "!nobody(witness)", "false")),
	without("the order of claims", "TestAClaimThatComesLate", here("Replica.takeClaim", "return false", "continue")),
	without("stopping for a later process", "TestAnEarlierProcessStops", here("roster.learn", "r.replaced = true", "")),
	without("refusing an earlier process", "TestAnEarlierProcessIsRefused", here("Replica.checkCaller", "rep.host.roster.isBehind(caller)", "false")),
	without("a candidate's knowing of later processes", "TestAnEarlierProcessIsRefused", here("Host.checkLineup", "method == methodVote", "false")),
	without("the census after a leap", "TestAnOldMemory/its_clock_leaps", withoutLeaps),
	without("the census after lost time", "TestAnOldMemory/its_clock_has_lost", here("Host.lapses", "h.LostTime()", "0")),
	without("doubting peers that have lost time too", "TestTwoOldMemories", here("elector.ownStatus", "!rep.lostTime()", "true")),
	without("emptying what a resumed leader wrote", "TestWhatAResumedLeader", here("elector.reviewLapse", "lost && !rep", "false && !rep")),
	without("barring a leaver's census", "TestALeaverThatIsRolledBack", here("survey.isLeaving", "a.leaver == self", "false")),
	without("the heir's consent", "TestALeaverNeverServesBeside", here("Host.serveConsent", " || layout.Seats(id)[move.Seat] != node", "")),
	without("counting a stopped heir's disk", "TestALeaverNeverServesBeside", here("elector.holdLeaver", "s.answers[s.self].whole = false", "")),
	without("one run to inherit", "TestAnEstateIsGiven", here("Replica.giveEstate", " && p.run == q.run", "")),
	without("counting half a copy as none", "TestHalfACopy", here("elector.ownStatus", "!rep.store.LacksEstate() && rep.store.Whole()", "true")),
	without("the heir's wait for a fence", "TestAnHeirTakesNoCensus", here("elector.inherit", "e.isShutOut(move.Leaver)", "true")),
	without("the leaver's last entries", "TestTwoNodesMayDieJust", here("Replica.adopt", "rep.appendToLog(e.log.entries)", "")),
	without("the fence", "TestASeatsFormerHolder", here("Replica.checkFence", " || seats[seat] != node", "")),
	without("history before a snapshot", "TestAWipedNodeGetsAll",
		here("Replica.sendHistory", "held >= through", "true"), here("Replica.serveInstall", "held < part.at.Index", "false")),
	without("the sync of history", "TestTheClusterComesBack",
		inStore("Store.SaveSnapshot", "s.Shelf != nil", "false"), inStore("WAL.Open", "held < s.snapshot.Index", "false")),
	without("the check for lost history", "TestADamagedFolder/history", inStore("WAL.Open", "held < s.snapshot.Index", "false")),
	without("the sync of the log", "TestTheClusterComesBack", inStore("segment.sync", "s.file.SyncData()", "nil")),
	without("the sync of a vote", "TestNoVoteIsGiven", here("Replica.serveVote", "rep.store.Log.Unsynced().Wait(ctx)", "nil")),
	without("the sync of what a killed process wrote", "TestWhatAKilledProcess", inStore("WAL.resume", "synced == 2", "true")),
	without("the order of syncs that overlap", "TestNoBatchCounts", inStore("WAL.save", "cmp.Or(before.err, b.err)", "cmp.Or(b.err)")),
	without("the checksum on entries", "TestACorruptEntry", inStore("readRecord", "checksum(b[recordHeader:size]) != binary.BigEndian.Uint32(b[4:])", "false")),
	without("the link between entries", "TestAnOverruledEntry", inStore("WAL.openLog", " || r.link != l.last().Term", "")),
	without("the sync of copies before a segment goes", "TestTheLogSurvives", inStore("WAL.reclaim", "w.flush(w.ctx)", "error(nil)")),
	without("forgetting what a wiped seat held", "TestNoSecondVote", here("Replica.takeReply", "node.forgetProgress(o.seat)", "")),
	without("the leader's sync before its copy counts", "TestALeadersUnsynced", leaderCountsUnsynced),
	without("the leader's sync, under random faults", "TestWhatIsCalledSaved/^.$", leaderCountsUnsynced),
	without("a follower's sync before it answers", "TestWhatIsCalledSaved/^.$",
		here("incoming.awaitReply", "if in.rep == nil || in.unsynced.Wait(ctx) != nil ||", "go in.unsynced.Wait(ctx)\nif in.rep == nil ||")),
	without("a deposed leader's syncs", "TestADeposedLeaderVouches",
		here("Host.takeAppend", "in.reply = rep.follow(", "before := rep.store.Log.Unsynced()\nin.reply = rep.follow("),
		here("Host.takeAppend", "<-rep.following", "if rep.store.LastSynced().Term < in.term && rep.consensus.ledTerm > 0 || in.unsynced == before {\nin.unsynced = nil\n}\n<-rep.following")),
	without("unsynced entries in the census", "TestACensusHearsOf", inStore("Store.Last", "s.Log.Last()", "s.Log.lastSynced()")),
	without("the log before a snapshot", "TestASnapshotWaits", inStore("Store.SaveSnapshot", "s.Log.Unsynced().Wait(context.Background())", "context.Background().Err()")),
	without("asking for a vote again", "TestSlowDisksCost", here("elector.solicit", "clock.Sleep(tally.ctx, probeInterval)", "clock.Sleep(tally.ctx, 600*probeInterval)")),
	without("stepping aside", "TestAStalledLeader", here("Replica.standsAside", "rep.slow.Load()", "false")),
	without("doubting a peer that has just fallen silent", "TestALeaderThatIsFirst", here("peer.steady", "p.answeredWithin(recentAnswerTicks, now)", "true")),
	without("counting a peer that has just hung up", "TestALeaderThatIsFirst", here("Replica.outreached", "!p.answeredWithin(lostPeerTicks, now)", "!p.up")),
	without("doubting a peer that has just returned", "TestALeaderThatIsLast", here("peer.steady", "now-p.upSince >= steadyPeerTicks && ", "")),
	without("giving way to a better placed leader", "TestALeaderThatMustWait", here("Replica.updateSlow", " || badlyPlaced", " || badlyPlaced && false")),
	without("making way after a broken link", "TestALeaderWithABrokenLinkMakesWay", here("Replica.makeWay", "lead.makingWay.Store(true)", "")),
	without("the roll call", "TestALongAbsence", here("Replica.callRoll", "rep.callFollower(node, lead, seat, progress[seat])", "")),
	without("giving up without a majority", "TestALeaderThatIsCutOff", here("Replica.callRoll", "node.abdicate()", "")),
	without("the campaign of last resort", "TestAnEntryThatNobody|TestAHoldEndsIfNoSkip", here("elector.runElection", "overdue && s.couldWin()", "false")),
	without("the proof that a skipped entry was not confirmed", "TestAConfirmedEntry",
		here("Replica.checkUnconfirmed", "!slices.Contains(resigned, term)", "term == 0")),
	without("the resignation before a successor", "TestAnEntryThatNobody",
		here("Replica.resignLocked", "_, _ = rep.proposeRecord(lead, record{resignation, index}).Wait()", "")),
	without("taking back a skipped entry's history", "TestASeatThatIsSentAnEntryAhead", here("Replica.rewind", "skipped.from-1", "skipped.to")),
	without("the same, before a snapshot", "TestASeatThatMissesASkip", here("Replica.saveHistory", "(p.after, gapEnd)", "(gapEnd, gapEnd)")),
	without("looking ahead for a skip", "TestASkippedEntryIsNotTried", here("Replica.watchForSkip", "r.kind == skip || r.kind == hold", "r.kind == hold && false")),
	without("the hold before a skip", "TestNoSkipLeavesOut", here("Replica.checkHeld", "applied >= held.from", "applied >= held.from && false")),
	without("stopping at a hold", "TestAHeldSeat", here("Replica.watchForSkip", " || r.kind == hold", "")),
	without("the end of a hold with its term", "TestAHoldEnds", here("Replica.endHolds", " || term < entry.Term", "")),
	without("resuming if a skip is overwritten", "TestASkipThatWasNeverCommitted", here("Replica.deliver", "rep.resumeIfNotSkipped()", "")),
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
	without("comparing before a refill", "TestNoSeatIsFilled", here("Replica.awaitCheck", "c.checked.Load() < index", "false")),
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
