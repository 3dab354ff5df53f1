# L3505: the earnings of a shard of over 131,072 devices cannot be read

- **Status.** Open
- **Found by** a tester of the limits, on five real nodes of 0.3.0, in three runs of three.
- **Symptom.** With one node down, so that the shard cannot split, enrol 132,000 devices in one region. `prearm pay --out` gets 503, "exceeded max number of elements", and writes nothing. With 130,000 it works. By reading, it lasts for about the month's first day.
- **Cause.** `apiserver.pageEarners` asks for pages of up to 524,288 homes, and the codec of `rpc` keeps its library's limit of 131,072 elements.
- **Proposed fix.** Keep a page under the codec's limit, and raise that limit for `Offers.Filed`, which can pass it too.
- **Test.** Marked as expected to fail: `rpc.TestAnAnswerMayListEveryDeviceOfAShard`.
