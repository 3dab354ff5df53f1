# O110: over HTTP/1.0 a download that broke off looked whole

- **Status.** Mended.
- **Found by** a tester of the clients and connectors, on real processes.
- **Symptom.** With a shard down, `curl --http1.0` got 184 of 800 records and exited 0. Some proxies speak HTTP/1.0 by default.
- **Cause.** A file is streamed, and a failure closes the connection. In HTTP/1.0 that is how a whole body ends too.
- **Fix.** Every route whose answer is not JSON refuses HTTP/1.0, with a 426.
- **Test.** `apiserver.TestNoFileIsSentWhereABreakWouldLookLikeItsEnd`, which fails without it.
- **Run again.** In the tester's script curl now exits 22.
- **Cost.** A proxy must speak HTTP/1.1 to the nodes, for metrics and the stream too.
- **Attacked.** The first case was run again on real processes: a 426 over HTTP/1.0, and a visible break over HTTP/1.1. A suspension's route still takes HTTP/1.0. No proxy was tried.
