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
