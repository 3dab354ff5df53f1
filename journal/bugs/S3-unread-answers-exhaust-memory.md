# S3: a stranger's unread answers exhausted a node's memory

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** 400 connections that never read their answers took a node past 4 GB.
- **Cause.** Under HTTP/2 each connection holds 250 requests, so the limit on connections bounded nothing.
- **Fix.** The API speaks only HTTP/1.1. A header may have 8 KiB, and a node keeps [4,096 connections](N5-homes-lock-the-operator-out.md) that have shown no token.
- **Test.** `apiserver.TestAConnectionHoldsOneSmallRequestAtATime` fails without it.
- **Run again.** A real node grew by 29 MB with 400 such connections, and by 288 MB with 9,000.
- **Cost.** A browser opens at most six connections to a host, and each open console keeps one. So one browser can show five consoles of the same node at once.
- **Attacked.** A tester of this fix opened 6,000 connections to a real node, with large headers, and read no answer. It grew by 232 MB, and answered every check-in.
