# Other regions were refilled late while a shrunken region was cut off

- **Status.** **Open.** No fix has been tried.
- **Found by** C9's test, played many times: it failed in 5 runs of 72.
- **Symptom.** A region's share is halved in a dip, and it is cut off at the release. The others stay at 69% of their shares for a lease more, and in those runs for up to 1.5 s longer than the checker allows.
- **Cause,** by reading. Its responses have ended, but nobody hears that, so they count until its leases end. Replanning comes on top. [C20](C20-cut-off-region-delays-a-change.md) is a like wait, for plans.
- **Tests.** `virtual.TestOtherRegionsAreRefilledWithinALeaseOfACutOffRegionsResponses` is expected to fail. It keeps the checker's deadline, and looks sooner too, so that it fails every time.
  With this cut, C9's test demands a floor of 60% and whole regions before the cut heals, in place of that deadline. With a shorter cut it demands the deadline too. Someone else refused a first replacement as looser, and asked for this form.
