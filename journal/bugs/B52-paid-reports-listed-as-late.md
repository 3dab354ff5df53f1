# After an accepted loss, reports that had been paid were listed as late

- **Status.** Mended.
- **Found by** a tester of the fix of B27, on real processes.
- **Symptom.** In the case of [B51](B51-paid-twice-after-a-loss.md), `prearm strays` listed all 200 invoiced reports as `late`, and so as in no statement. With nothing lost it listed none.
- **Cause.** A report was called late if it was saved beyond the closed revision's cut, as one that is sent again can be.
- **Fix.** The list of what was paid is lost, so the answer now says what is known: if the revision is of an earlier epoch, the stray is `late_or_paid`.
- **Test.** `apiserver.TestAfterALossNoReportIsSaidToBeSurelyLate`, which failed before.
- **Run again.** Twice on six real nodes: 200 strays are listed, and the first, which was looked at, is `late_or_paid`.
- **Cost.** The API has a new value. After any new epoch, a truly late report of an older statement is marked so too.
- **Attacked,** only by reading and by its test. Nothing was found.
