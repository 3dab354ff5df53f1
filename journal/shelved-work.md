# The shelved work

**Today** it is gone from the tree. Each part was ported or rejected, as below. `git show 7561ec7a:experiments/shelved.patch.gz` still gives it, and it applies to 4872d94.

## The problem

One patch of 487 files held products, a larger console, sign-in, emulators and some speed work. A trial as a user found most of it worth having. But a merge conflicted in 113 files, its option tags had come to mean other things, and it dropped 23 named alerts.
So it was taken by feature, and mostly written again. At the end we listed its new files that the tree lacks, and looked for each one's feature and for its bugs' tests.

## Ported

| feature | what changed on the way |
|---|---|
| Emulators, `prearm dev` | |
| [Register maps](register-maps.md) | |
| [Alarms](alarms.md) | The named Prometheus rules stay |
| [The console](console.md): history, the contract's preview, phones, turning to another node, sign-in | Sign-in takes a client secret |
| [What is delivered in an event](live-delivery.md) | |
| [Search, tags, reasons, forgetting](roster.md) | |
| [Products as data](products.md) | A change of product does not empty the reserve |
| [An auction day, and standing down](auction-day.md) | Booking one region had set another's sale to 0 |
| [Pay](months-end.md) | Its sums had not added up to availability |
| [The forecast, and measured homes](forecast.md) | |
| [Prequalification](prequalification.md) | |
| Completions that offer names | |
| [The release](release.md) | Libraries write the bill and the image, and the documents' links are checked |
| Its bug fixes | Taken apart from it: [C1](bugs/C1-shrinking-in-a-dip-overshot.md), [C3](bugs/C3-static-responses-stalled-a-change.md), [C14](bugs/C14-late-request-made-a-suspect.md), [B11](bugs/B11-false-trip-settled.md), [H13](bugs/H13-probe-passed-slow-equipment.md), and dating a report by a steep dip |

It had nothing for over-frequency. That belongs with [products](products.md).

## Rejected

| feature | why |
|---|---|
| Enrolling a home from the console | Homes come by the hundred, from a file, and each credential must reach its home. `prearm device enroll` does that, for one home too |
| The forecast as a plot on the Contract page | `prearm forecast` has the figures, for the one moment of the day when they are needed, and a sale of more than is offered is refused. The plot is blank until there is history. It is the first of these that we would build if asked |
| The days that a disk has left | It drew a line through two samples, kept in memory, so a restart forgot it and one compaction could swing it. The [alarm at 5 GB](alarms.md) and Prometheus's `predict_linear` on `prearm_disk_free_bytes` do the job |
| Setting aside a disk that was given up, in place of emptying it | The authority has accepted that loss, and what the disk holds [cannot be merged back](disasters.md#a-disk-that-was-given-up-comes-back). It also moved a group's own log folder, and a node now has [one log](one-log.md). Whoever wants that history must copy the folder before the node starts |
| Errors as JSON under `--json` | It changes what released scripts read on stderr. The exit status says what a script needs, and the API's refusals are JSON |
| `prearm version` | `--version` says the same |
| `protocol/words` | A public package for wording lists and counts would have to be kept for good |
| `.ci/deal` | It was a way to run our tests, which are dealt out otherwise |
| A gateway that books each acknowledgement, or passes homes to a neighbour | It lost its own trial, below |
| Not acknowledging an unchanged curve | [It only changes the measure](uneven-machines.md) |

The trial of pacing was `growth` on 15 machines, before the storm's path was redesigned. These are p99 in seconds, for every run.

| | the wait | saved | packets from a home |
|---|---|---|---|
| homes draw their own moments, as today | 5.73, 6.15, 5.36 | 3.65, 3.94, 3.29 | 2.47, 2.49, 2.47 |
| the gateway books them | 5.63, 5.85, 5.49 | 4.81, 4.46, 3.87 | 2.67, 2.88, 2.68 |
| it also passes homes on, and resends are quicker | 5.83 | 4.35 | 2.99 |

The wrong guesses were two. A queue before a node is not free, since its peers' packets wait in it too. And a gateway that is done early has no room: it is a slow machine that was given few homes.
