# R4002: tallies that were saved after a loss reached no export

- **Status.** Mended.
- **Who found it.** A tester of the leads, on real processes whose clocks were put forward.
- **How it showed.** An export was made, and a shard then lost some of its log. Late homes saved tallies from before the export's end. No export had them, and the records gave 410.
- **Cause.** An export claims the log up to an entry's number. After a loss new entries take those numbers again. Deposits of reports were guarded against that, and those of tallies were not.
- **Fix.** `Deposit.OutlastExports` is the one guard for both. After a loss it also files tallies under the time of the recovery, which no earlier export has reached.
  We first used the time of filing, as for reports. That kept them safe, but the next export still lacked them, since tallies are filed 15 minutes late.
  Even then it lacked them: an export had to reach as far into the log as the last, which the shorter log could not. After a loss it may now end sooner (`Expiry.CutTo`).
- **Test.** `TestNoExportFromBeforeALossReachesWhatIsSavedAfterIt` has the rule. The tester's script has the whole path.
- **Cost.** In a shard that has had a loss, a late tally is kept until an export passes the recovery's quarter-hour. The 410 for a quarter-hour still comes before its last tallies are exported (R4005).
