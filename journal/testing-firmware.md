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

## What it costs

A whole run on the JavaScript device took 42 s of processor, and 140 s in all on six cores that were shared with several builds. That is one run, and none was made on an idle machine.
Every reading is a round trip between two processes, so a machine with no idle core slows it several times over. Sending readings ahead would mend that, but answers would then come late, and the harness would be harder to describe.

The first harness rewrote its state with `writeFileSync`, which empties the file first, and ext4 can flush such a file when it is closed. It now writes in place. We did not time that change by itself.
