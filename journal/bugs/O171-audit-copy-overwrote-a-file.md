# O171: `audit copy` overwrote any file of one unfinished line

- **Status.** Mended.
- **Found by** a tester of the operator's tools.
- **Symptom.** Given some other file that had no newline, `audit copy` replaced it, and `audit verify` called it an unbroken chain of 0 entries.
- **Cause.** An unfinished line was always taken for what a crash had left.
- **Fix.** If it is the only line, it must begin as the log's first entry does.
- **Test.** `cli.TestACopyOfTheAuditLogOverwritesNoOtherFile` fails without the fix. It is the first case.
- **Cost.** None.
- **Attacked.** On real nodes, a file that began with a zero byte was still overwritten: [O180](O180-audit-copy-overwrote-a-binary-file.md).
