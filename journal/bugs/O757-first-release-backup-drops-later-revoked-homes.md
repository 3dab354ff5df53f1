# O757: a first release's backup gives no row to a home that was revoked later

Open.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** A backup of 7561ec7a was restored with `--audit`, and upgraded. A dip after the backup had rows for 39 of its 40 homes: one that was revoked after the dip had none. With a backup of 01cbffce, or of format 3, its row says `membership_unknown`.
- **Cause.** Not traced. Format 1 may record no gap in a restored shard.
- **Test.** None yet.
