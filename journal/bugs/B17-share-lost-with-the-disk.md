# Homes were recorded as no_share, though they had delivered

- **Status.** Mended. The checker was wrong.
- **Found by** the review of 4872d94.
- **Symptom.** Harsh schedule 4200131 failed in every order.
- **Cause.** Those homes crossed with no share while their load was still off, and took one in the dip. Their disks were then rolled back to before that. The saved reports have energy and no share, and the records say just that. The checker asked for what only the lost disk knew.
- **Fix.** The checker allows either status if the share was taken after the last checkpoint that survived, and the report names a plan with no share.
- **Tests.** That schedule, which is kept. `check.TestDoctoredHistories` has one such history, and one that must still fail because the disk had the share.
- **Run again.** It passes in three orders.
- **Cost.** None.
- **Attacked.** The verdict holds, but the rule first let two false records pass: see [the verdicts](checker.md). The schedule passes, and is now kept.
