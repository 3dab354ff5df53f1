# O748: the history says that a disarmed region sold nothing

Fixed.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** A region that had sold 0.04 MW was stood down, and `prearm history` gave 0.000 under `SOLD MW`.
- **Cause.** `reserve.Minutes.Add` records `share_w`, which is 0 during a stand-down.
- **Fix.** For a region that is stood down, the history records what the schedule has sold.
- **Test.** `reserve.TestTheHistoryKeepsWhatAStoodDownRegionHasSold`.
- **Cost.** None. Minutes that are already recorded stay as they are.
