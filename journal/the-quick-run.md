# The quick run

`go test ./...` is the second command that a newcomer types. It should end within ten minutes on two cores, with nothing compiled yet.

## Timings

Each is one run, held to two cores of a Xeon whose other cores were busy. The modules were already downloaded. Chromium and Prometheus were installed.

| | before, at 24a32279 | after, at e7c4d119 |
|---|---|---|
| compiling, vetting and linking alone, with an empty cache | 324 s (552 s of processor) | not timed |
| with everything compiled | 549 s (867) | 264 s (460) |
| with an empty cache | not timed; the rows above give about 14 minutes | **483 s** (879) |

In the later runs two tests failed, both of a format's pins that had yet to be renewed. That does not change the time.
With an empty cache, compiling took 154 s of processor for our packages and 129 s for others' Go, linking 47 s and vetting 32 s. So about half of a first run is not tests.

## Options

| | |
|---|---|
| a cheaper set-up for a cluster | Our first guess, and wrong. In a profile of 30 s of `apiserver`'s tests, TLS handshakes were 12%, building the API's routes 8% and pairing keys 6%. To spare any of them, a node would need a switch for tests |
| smaller fleets in the slow tests | Not tried. It changes what a fault test plays |
| **leaving the slow tests to a greater depth** | Chosen, for 48 tests. They begin with `depth.SkipUnlessLongOrRace`. CI's race and long steps already ran them, so CI loses no test |

| package | moved | its time before | after |
|---|---|---|---|
| `deploy` | the operating guide, the tutorials and a real Prometheus. The README's commands stay | 163 s | 34 s |
| `apiserver` | the 24 of over 3 s | 158 s | 91 s |
| `sim/virtual` | nine families of schedules, and the seven other tests of over 3 s | 149 s | 74 s |
| `core/shard` | four about liars | 77 s | 29 s |
| `console` | the shift in a browser | 66 s | under 2 s |

Go runs two packages at once there, so those times overlap. The guides mostly wait in real time, but held one of the two places while they did.

The first timing also found [O310](bugs/O310-an-alarm-was-recorded-too-short.md). A newcomer's run has free goroutines, so it can fail where CI's fixed order does not.

## The same tests, with less work

**Problem.** New tests took a first run back up to 10 min 44 s. CI took about 31 minutes, bound by the processor time of `sim/virtual`.
We aimed for 8 minutes, and for a tenth off `sim/virtual`, with no test moved or made smaller. **A sample of schedules met the second aim. The first was missed: a first run takes about ten minutes, and may take more.**

All that follows is on two cores of an EPYC whose other 30 were busy. There one program's processor time varies by a tenth from run to run.

| `go test ./...` with an empty cache | time | processor |
|---|---|---|
| before, at 9e5abcd4, with each package profiled | 10 min 28 s | 1,172 s |
| after, at fd6516ac | 9 min 49 s | 1,075 s |
| after, at faeaae9b | **10 min 8 s** | 1,103 s |

In the second run most packages that we had not touched took longer than in the first: `core/shard` 39 s for 34, and `sim/host` 26 for 17.

Of the first run, 548 s went on building: our packages 214, others' Go 161, linking 75, C 50 and vetting 48. The tests took 608 s: `apiserver` 155, `sim/virtual` 133, `deploy` 51, `multiraft` 39 and `core/shard` 34.
So building alone holds two cores for over four minutes.

### What each change gained

A pair is two programs run side by side, once. Where the gain is smaller than the noise, we give its share of a profile.

| change | by itself |
|---|---|
| [`gozstd`](../internal/sys/gozstd) stands in for the zstd in C that Pebble imports and we never call. Pebble has a build tag for that, but `go.mod` cannot set one | 49 s off every first build, the demo's too |
| An API route is built at its first call. Before, each node that a test started worked out every schema | `apiserver.New` was 8% of `apiserver`'s tests. In four schedules it fell from 1.8% to 0.1% |
| [`heaptest`](../internal/sys/heap/heaptest) leaves 256 MB of room for garbage, in six packages | Not timed alone. Collecting was 13% of `apiserver`'s tests. A process holds about 260 MB more |
| `heaptest` asks for huge pages | 0.88 of the time, in pairs of four schedules (0.76 to 0.99), where the advice came from the runtime; 0.86 in a pair of some of `apiserver`'s tests |
| `promtool` is given `GOGC=800` | 12.8 s for 16.0, in a pair |
| Four tests of `sim/virtual` run beside the others | Not timed. They had left a core idle for 10 s |
| In a fixed order, a type is hashed by its place in the program. Every pointer outside the heap had hashed to zero, so the caches of JSON and CBOR were lists | `sync.Map.Load` fell from 3.9% to 0.8%. Pairs could not see it: 1.00 |
| In a fixed order, a goroutine starts with a stack of 16 kB, which never shrinks | Growing stacks fell from 4.7% to 0.3%. Pairs gave 0.97, and with 32 kB 0.98 |

With both parts of `heaptest`, `agent/flash` went from 12.6 s of processor to 2.6, and `agent/refmeter` from 13.5 to 7.0. With the routes too, `apiserver` went from 155 to 116, and `node` from 29 to 21.

**Together, in a fixed order,** ten schedules of ten families took 72 s for 91, which is 0.79 (each from 0.68 to 0.88). All ten histories had the same hash before and after.
That sample has no planted bug, whose time goes partly on compiling, and nothing under the race detector.

### Wrong guesses, and what is left

- We expected set-up, keys or the checker to stand out in a schedule. None does: no function of ours has 4%, even with the library code that it calls. The time goes on heartbeats, timers and switches between goroutines, which wait for memory. That is what suggested huge pages.
- Timing one variant after another was useless here. It credited the hashing of types with 24%, which its whole share of the profile could not explain.
- TLS handshakes are 11% of `apiserver`'s tests. Cheaper ones would not be those that ship.
- The two cores are idle for 85 to 115 s in all, or were used by other programs. We think that they idle while a package waits in real time and the other runs one test at a time. Running the tests of `multiraft` and `core/shard` in parallel might fill part of that.
  We did not try, since they would then compete with `cli`'s real nodes.
- `core/shard`'s and `apiserver`'s tests have packages that import them compiled a second time, for about 15 s.
