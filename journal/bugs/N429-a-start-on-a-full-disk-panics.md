# N429: a start on a full disk could panic

Fixed.

- **Found by** a tester of nodes and disks: 7 of 144 starts, with a few kilobytes free.
- **Symptom.** "integer divide by zero", in place of the remedy. No data was harmed.
- **Cause.** As Pebble opens, it flushes what it has recovered, which can begin a compaction. It then writes its options. If that fails, it closes the file cache that the compaction is using.
- **Fix.** Pebble is not told of that failure, as it already was not for its log (`archive/wal.go`). The archive breaks in its place, and is closed in the ordinary way.
- **Test.** `archive.TestAStartOnAFullDiskGivesTheRemedy` fills the disk at each write of a start in turn, and panics without the fix.
- **Cost.** None.
