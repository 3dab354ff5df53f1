# The guide's steps after a stolen token failed in the order written

- **Status.** Mended.
- **Found by** a tester of the operator's tools.
- **Symptom.** A thief raised the shares tenfold, and enrolled devices, which got large fallbacks. The guide's `contract set --overwrite` was then refused, for fallbacks of over 20%.
- **Cause.** The guide set the contract before it revoked the thief's devices. The refusal is right.
- **Fix.** It revokes first. It also says what to do with one's own devices that were enrolled under the thief's contract.
- **Test.** The thief in `deploy.TestTheOperatingGuideWorks` now does the same. With the old order it fails, by that refusal.
- **Run again.** The tester's script is still refused in the old order, and sets the contract in the new one.
- **Cost.** None. A fallback is for good, so a true home that was given too large a one needs a new name and key, if the sum does not fit.
