# O180: `audit copy` overwrote a file that began with a zero byte

- **Status.** Mended.
- **Found by** a tester of the fix of [O171](O171-audit-copy-overwrote-a-file.md), on real processes.
- **Symptom.** Given a short binary file with no newline, whose first byte was zero, `audit copy` replaced it.
- **Cause.** A disk may show zeros for what it lost, so nothing after the first zero was looked at.
- **Fix.** Zeros excuse a file only if they fill the rest of the first entry's opening, which is 12 bytes.
- **Test.** `cli.TestACopyOfTheAuditLogOverwritesNoOtherFile` has that case.
- **Run again.** On real nodes the file was refused, and left as it was.
- **Cost.** None.
- **Attacked.** On real nodes, with seven files. Those with 1 or 11 zeros and then other bytes, with zeros inside the opening, or with 4,096 zeros and then two lines, were refused and left as they were.
  A torn opening and a file of zeros were replaced. So was a file of 12 zeros and then other bytes.
- **The rest.** That last case was shown again by a tester of the suspected bugs, and is fixed: zeros now excuse a file only if nothing follows them. The same test has it.
  A first line whose start was lost, and whose end was not, is now refused. It holds no entry, so delete it.
