# Testing a maker's firmware

**Today.** [`prearm device test`](../docs/guides/test-firmware.md) judges 78 rules of [the protocol](../docs/protocol.md), each in a trial of its own, and lists 16 that it does not:
6 cannot be seen from outside, and 10 have no trial, FCR-N among them. Each of the 78 fails on a fault planted in the JavaScript device. That device and the Go package both pass.
The code is [`conform`](../internal/sim/conform).

## The problem

A maker had the page, its vectors and a cluster to try. The vectors check only bytes. A healthy cluster never sends a forged directory or a grant outside the envelope,
so the rules on which the promises rest were the ones that a maker could not try. And the only device written from the page alone could not serve FCR-D, so nobody had shown that
"Other products" was enough to write one.

## The options

Only the last was built. The others were set aside by reasoning.

| option | for | against |
|---|---|---|
| Real nodes, and firmware as shipped | nothing for the maker to write | Nodes have no switches for misbehaving. FCR-D's endurance alone takes 20 minutes. The grid and the power still need a harness |
| A stand-in cluster on UDP, in real time | it would test sockets and timers | The same 20 minutes, and verdicts that depend on the machine's load |
| Recorded transcripts | simple | Nonces, gateways and waits are random, and the page leaves many choices open |
| **Lines on standard input and output, with the test as the clock** | any language; no port; load changes no verdict | The maker writes a harness (78 lines for ours). The clock, the disk's sync and HTTPS go unseen, and are listed so |

The harness carries whole CoAP datagrams, so every byte on the wire is the firmware's own. A power cut kills the process, so only what was written survives.

**One trial for each rule, on a blank disk.** One long story would start fewer processes, but a first fault would spoil all later verdicts, and `--only` could not work.
A trial that trips on another rule, such as the seal, fails that rule and reports its own as `blocked`. So one fault is named once.

## What the second device found

The trials were written from the page, and the JavaScript device passed all of them. The Go package, behind a harness in the tests, then failed two. Both times the page asked for more than the cluster needs, and our own device had never done it.

| rule | the page said | the Go device | now |
|---|---|---|---|
| 4 | give a request up after 10 s | does so at its next send, which was over 0.3 s later | The page allows that. The trial requires that the old request is not resent after 10 s |
| 8 | the end of `holding` is news | tells at once only if its plan does not cover what it held | The page says so. The trial grants a smaller plan first |

Our first guess at the second was that the device was waiting to see the battery come to rest. Allowing 5 s for that changed nothing.
A test that only one device has passed describes that device, so both stay in the tests.

## FCR-D in JavaScript

Firmware that sends `telemetry` must follow all of "Other products" but the tests, since the cluster may then grant it any product. So the line alone would not do: it gained widenings, the band, the four manners,
its own release and `watch`. It still refuses a credential of the high side or of 60 Hz, plays no prequalification test, and does not answer afresh under a longer plan (rule 13).

Against `prearm dev --product nordic-fcr-d-up` it was granted 3,060 W. It gave 765, 1,530, 3,060 and 306 W at 49.8, 49.7, 49.5 and 49.86 Hz, which is the line exactly, and its report was saved. That was one run, by hand.

## A maker's trial

A new user, in the role of a maker, followed the guide as typed, and it worked. They then planted 45 bugs in copies of the JavaScript device, in three rounds, and ran the whole command on each.
They had read the trials' code, so many bugs aim at gaps, and these are not the rates that a stranger would meet.

| round | bugs | passed every trial | what those were |
|---|---|---|---|
| 1 | 27 | 15 | A lease counted from the last resend; energy or a version in 32 bits; a plan of no watts misread, or ignored; an unknown option refused; a report's number stuck, or lost at a reboot; its nonce, baseline or `to_full` wrong; any restore slot obeyed; a fallback with no end, or no delay; an offer over the rating |
| 2, after those were mended | 8 | 4 | No fallback after a lapse; a reply's boot unchecked; `resend` ignored; any `saved` taken to cover all reports |
| 3, likewise | 10 | 6 | The last depth in place of the lowest; a grant of the whole rating refused; a fixed era; a stolen key kept; one hello nonce for good; not `frozen` once stopped |

All 25 now fail, by eight new rules and stricter old ones. **The share that passed did not fall, so a fourth round would find more.** One planted fault for each rule shows that a trial can fail, and not that it covers its rule.
Most gaps were of two kinds. The bench used the value that a lazy device would assume (era 1, a `resend` of 1 s, small versions, a flat dip), or did a thing only once (one dip, one report, no lost request).

Three variants that keep the rules failed nothing: a battery that ramps, a basic device with no tags, and lines that end in CR LF. The faults were these:

| fault | what happened | now |
|---|---|---|
| A script starts the firmware | The power cut killed only the script. The firmware saw its input close and saved its state, so one that never synced **passed**. A hung one outlived Ctrl-C | The whole process group is killed |
| It crashes on a forged directory | The run ended with no verdicts | It fails `no-crash`, and the other trials go on |
| A line that goes past full power | It also failed `lease-end`, `reboot-voids` and `full-power`, which it kept | It fails only rules of lines |
| It hangs, prints rubbish or is missing | Exit 2, with the cause | The same |
| The command is stopped for 65 s | All of eight runs passed. By the code, its watchdog could fire between two lines, and that would read as a crash | That gives no verdict |
| FCR-N | It was not listed at all | `continuous` is unjudged |

One leak is left. If the command itself ends by SIGKILL or SIGHUP, firmware that is both hung and behind a script goes on running.

Against five real nodes that sold 3 kW of FCR-D, the device gave 765, 1,530, 3,060 and 306 W, as before. A node was killed in mid-dip. It was re-armed 1.3 s after frequency came back, and 1 s of that is the release. That was one run.

**A second reading of rules 4 and 8.** Both only allow more, so firmware that followed the old words still conforms. No promise of capacity rests on what was dropped.

- A lease counts from a request's first sending however long it lives, and a request that is too old is not resent. But the new sentence made every request one "that may live over 10 s", which must bear the nonce. It was reworded.
- A `holding` that the plan covers adds nothing to the ceiling, so its end frees nothing. `Ledger.Outdated` gave as its reason that a device has always given such a request up. One may now go unanswered until it is too old, which costs time and no safety, and the Go device always did so.

## What it costs

A whole run on the JavaScript device took 42 s of processor, and 140 s in all on six cores that were shared with several builds. That is one run, and none was made on an idle machine.
Every reading is a round trip between two processes, so a machine with no idle core slows it several times over. Sending readings ahead would mend that, but answers would then come late, and the harness would be harder to describe.

The first harness rewrote its state with `writeFileSync`, which empties the file first, and ext4 can flush such a file when it is closed. It now writes in place. We did not time that change by itself.
