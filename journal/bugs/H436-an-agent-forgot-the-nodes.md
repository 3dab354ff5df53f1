# H436 and H437: an agent forgot where the nodes had gone

Fixed. A tester of homes moved a cluster to five new nodes. The home followed, was restarted, and never found them again.

| id | trigger | cause | fix |
|---|---|---|---|
| H436 | The agent was upgraded from the first release | The directory is kept under a digest of the credential as it was parsed, and that release parsed less of it | That release's digest is accepted too. A test fails if the credential gains a field |
| H437 | The disk was full during the move | The write needed a free block, and was never tried again | The file has a fixed size and a spare copy, which is overwritten and changes places with it. A failed write is tried every second |

A revocation is in the same file, and is kept in the same way.

A digest of the file's bytes, or a ring like the state's, would have locked out an agent that was taken back a release.

The tests are `TestAnUpgradedAgentKeepsTheNodesThatTheFirstReleasesFetched`, `TestNewKeysNeedNoFreeBlock` and `TestKeysAreWrittenOnceTheDiskWorksAgain`.

The cost is 48 KiB of disk, and 24 KiB written for each new key. A file system that copies on write, or has no hard links, has only the retry.
