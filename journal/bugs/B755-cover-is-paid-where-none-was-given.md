# B755: cover is paid where none was given

Open.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** With every `cover_percent` at 0 and one region stood down, another sold 1,553 Wh in an hour and had 1,579 Wh payable.
- **Cause.** `pay.findPayable` counts any surplus as cover, even the 2% that a region usually holds over its share.
- **Test.** None yet.
