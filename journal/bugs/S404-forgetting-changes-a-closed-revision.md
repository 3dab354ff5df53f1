# S404: `device forget` changes a closed revision's bytes

Not a bug. A tester of the API forgot a device, and found its name blank in a closed revision's files, so their checksums no longer held.

That is what forgetting is for, and no amount changes. The promise of the same bytes now says so, as does the API's manual. That stored revisions *keep* the name is the bug: [O408](O408-forget-misses-stored-statements.md).
