# Sixteen readers of the audit log took a node to 5.3 GB

- **Status.** Mended.
- **Found by** a tester of the operator's tools.
- **Symptom.** With a week of half hours booked in five regions, each change of the contract is an entry of 57 KB. After 965 of them a page was 55 MB, and 16 readers with a read token took one node to 5.3 GB.
- **Cause.** A page was bounded in entries, and not in bytes.
- **Fix.** A page also ends once it has two entries whose actions take 1 MiB, and the client reads on after such a page. With `newest`, it is the latest that are kept.
- **Test.** `apiserver.TestAPageOfTheAuditLogIsBoundedInBytes`, which failed before.
- **Run again.** The tester's script made 754 changes in its time, or 43 MB. The copy was whole, and 16 readers took the node to 0.41 GB.
- **Cost.** Another client must not take a page of under 1,000 entries for the last: it should read until one is empty.
- **Attacked.** Only by reading, which found nothing: the client and the node end a page by the same rule.
