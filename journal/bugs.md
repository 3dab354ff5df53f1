# Bugs that fault tests found

## A node restarted on a full disk hung, and ignored signals

- **Symptom.** The node had stopped properly when its disk filled. Started again, it logged nothing, used a whole core, and outlived SIGTERM.
- **Found** by giving a real node a 3 MB tmpfs as its data folder, under 60,000 devices. The tests with injected faults had filled
  the disk only under a running node.
- **Cause.** Pebble flushes what it recovers before `Open` returns, and retries a failed flush for ever. The archive had noted the
  failure, but its caller was still inside `Open`.
- **Fix.** `archive.Open` returns at the first failure.
- **Kept out by** `TestOpeningOnAFullDiskFailsAndLosesNothing`, which hangs without the fix.
