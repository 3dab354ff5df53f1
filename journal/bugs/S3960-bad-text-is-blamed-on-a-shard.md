# S3960: text that is not UTF-8 is blamed on a shard

- **Status.** Open
- **Found by** a tester of the API, on real nodes of 0.3.0, twice.
- **Symptom.** Ask for a device or a customer whose name is in Latin-1. The answer is a 503 that blames a shard, and asks for another try. An unknown path or method gets a 404 in plain text, and not a problem document.
- **Cause.** The text fails in the CBOR between nodes. The router serves its own 404.
- **Proposed fix.** Refuse such text with 422, and send a problem for every error.
- **Test.** Marked as expected to fail: `apiserver.TestAnUnknownPathGetsAProblem`.
