# H5106: a download waits ten minutes for a node that freezes

- **Status.** Open.
- **Found by** a tester of the clients and connectors.
- **Symptom.** `prearm quarters log` hung for 600 s, and then failed with "silent for 10m0s", though four nodes were sound. By reading, so do `backup`, a statement's files, `pay --out` and retention's export. A node that is paused or loses power just before the command costs a few seconds.
- **Steps.** Widen the envelope to `nordic-fcr-n`. Ask for 20 days of a region's log, and pause the profile's first node as soon as the file has begun to grow.
- **Promise.** 6, and that the Go client and the command line leave a silent node within about 6 s.
- **Cause.** `deadlineTransport.RoundTrip` stops watching the node's health once the answer's header has come. `timedBody` then allows each read the whole `longTimeout`. Other slow calls wait 40 s in the same way.
- **Proposed fix.** Watch until the body is closed. The command can then fail at once, or begin its file again at the next node.
- **Test.** `client.TestADownloadSoonLeavesANodeThatFreezes` is expected to fail.
