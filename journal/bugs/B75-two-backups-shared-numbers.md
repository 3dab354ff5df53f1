# Restores of two backups could give events the same numbers

- **Status.** Mended.
- **Found by** a tester of the fix of [B74](B74-numbers-used-again.md), by reading and by test. On real processes the numbers went down, from 16001 to 7001, but did not meet.
- **Symptom.** If two backups were restored at the same age, to the second, the next dips had the same number.
- **Cause.** The skip went by the backup's age alone.
- **Fix.** It goes by the cluster's age too, so numbers rise from one restore to the next.
- **Test.** `fleet.TestTwoBackupsThatAreRestoredAtTheSameAgeShareNoEventNumber` fails without the fix.
- **Cost.** A new field in the fleet group's state. Numbers have eleven digits after a restore of a cluster that is a year old.
- **Attacked,** by another, by reading only. No harm was seen. Numbers are 64 bits wide, nothing counts through them, and they stay far below what JSON readers hold exactly.
