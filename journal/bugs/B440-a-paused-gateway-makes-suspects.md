# B440: requests that waited in a paused node made honest homes suspects

Fixed. So is the narrower case that it left: [B1451](B1451-late-requests-with-no-lease-left.md).

- **Found by** a tester of suspected faults, who traced `TestHandOverSchedules/1604330`.
- **Symptom.** Two gateways were paused as a dip ended, and the region was cut off. They went on once its share was lent. 8 to 10 honest homes were suspected of `false_response`, and over 20 kW of ended responses were back in the ceiling.
- **Cause.** The ledger dated a claim to be responding by its arrival. So `Ledger.hear` marked a late one as false, and the shard excused only one (`claimedBefore`). [K68](K68-late-requests-hold-room.md) has the same cause.
- **Fix.** A request says how much is left of a lease that the ledger granted, which bounds when it was made. `Ledger.Outdated` finds one whose claim was plausible then, and has ended since: by calm, by a rest, or because its room has been freed.
  The shard saves its reports, and otherwise drops it. Any request may be lost, so that cannot harm the floor or the ceiling. A stuck sensor's requests were made well into the calm, and are judged as before.
- **Tests.** `virtual.TestRequestsThatWaitedInAPausedNodeMakeNoSuspects` and `ledger.TestARequestIsOutdatedOnlyIfItsResponseWasPlausibleAndHasEnded`.
  A dropped request has no cached reply, so its replays could have used up the home's rate limit: `gateway.TestOnlyNewOutdatedRequestsUseUpADevicesAllowance`.
- **Cost.** None that is known. The home has given such a request up, since the end of a response is news.
- **Not covered.** A request that was made after its home's lease had ended has nothing to be dated by. It is still dated by its arrival, which can hold room but never frees any.
- **Attacked** on real processes, with two homes' requests held up for 45 to 70 s after a dip: under static, under droop with a second dip, and in a rest of FCR-D. Nobody was suspected, and each report was settled once.
