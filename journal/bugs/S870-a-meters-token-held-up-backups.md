# S870: a meter's token held up statements and backups

Fixed.

- **Found by** a tester of [B8](B8-dip-with-a-refused-date.md)'s fix, on real processes.
- **Symptom.** The token began two posts to `meter/undated` at each node, and did not finish them. A backup was still waiting after 25 s. With the same posts to `meter` it took 1 s.
- **Cause.** The route shared the queue of exports, which has two places. A request takes its place before its body is read.
- **Fix.** The route has a queue of its own.
- **Test.** `apiserver.TestAMetersTokenHoldsUpNoStatement` failed before: the statement took two minutes.
- **Cost.** A node can date one recording beside its two exports. The token can still delay other datings until it is revoked.
