# S1031: one invalid body took a node out of memory

Fixed, by fdd13585.

- **Found by** a tester of the clients and connectors, on real processes, at 1b2866d4.
- **Symptom.** A `meter` token posted 16.5 MB of empty samples. The node grew to 5.9 GB, and answered with 1.1 GB. With its data limited to 4 GB it died, as it did of 249 kB with 20,000 unknown fields. A body of 16 MB with too many good samples got a brief 422.
- **Cause.** The library listed every fault, each with its value. For an unknown field that is the whole object. [S1034](S1034-invalid-bodies-still-exhaust-a-node.md) is what the fix left.
- **Fix and cost.** A refusal has its first 20 faults, and no longer repeats the values. A body may have 2²⁰ values. That left [S1034](S1034-invalid-bodies-still-exhaust-a-node.md).
- **Test.** `apiserver.TestABodyFullOfFaultsGetsABriefRefusal`.
- **Run again.** After that commit, the same steps on real processes did not show it.
