# B746: resent reports are cut to a rating that a restore brought back

Open. It still shows at 98785e8f.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** Ratings were raised after the backup, and a dip then had 403 kJ and a pay factor of 1. After the restore, with the ratings raised again, it closed with 227 kJ and a factor of 0. Of 40 honest homes, 29 were suspects.
- **Cause.** `Shard.fileReports` clamps a report to the present rating before it stores it, and homes resend within seconds. `surelyAfter` allows for the repeated raise, but the stored report is already cut.
- **Test.** None yet.
