# What the operator is told

A tester in Chromium, and one who tried the product as an aggregator would, found figures that were true of the machinery and false of the business. These are the choices that mended them.

## A region that is stood down

North had sold 400 kW and coast 220. With coast stood down, the console said "Covered, 102.8%", and `status --check` passed. Every reader took `share_w` for what is sold, and a stand-down sets that to 0.

| option | outcome |
|---|---|
| Make `share_w` what is sold | Every reader would be right at once. But line 140 of the promises says that it is 0 in a stand-down, and programs wait for `armed_w >= share_w` |
| Add `sold_w` | A new command line would read 0 from a node that still runs the bridge |
| **Add `stood_down_w`, and `Reserve.Sold`** | Chosen. An old node's silence means none. The shortfall, the alarm, the history and the console all go by the sum |

The metric `prearm_region_share_watts` did change its meaning, so that alert rules which are already installed fire. `stood_down` is a warning whenever the region has sold anything, since a small region would not take the fleet under 97%.
The history had its own correction for this, from O748. That is deleted.

The unit test passed while the page still lacked its mark: `Region.MarshalJSON` lists its fields by hand. Only the browser found that.

## Gaps in the history

A shard that is not heard adds nothing to the floor. That is right for a live figure, which says so beside it. The history kept the zero and not the reason. A leader that died also took its open minute with it.

| option | outcome |
|---|---|
| Skip readings that are not whole | A minute with 10 s of readings then looks as good as any |
| Judge by the number of readings | The period is 4 s plus the time of a look, which is longest in just these faults |
| Have a deposed leader commit its open minute | Written, and dropped before it ran: only the leader may commit without a token, and a killed one has nothing to commit |
| **Count the milliseconds between whole readings** | Chosen. The rest of each step is given as a gap. It takes one byte a bucket in calm |

In the package's test a shard is unheard for 20 s, which gives a gap of 24 s. A leader that dies 50 s into a minute costs 73 s.

The mean frequency was over samples, of which a dip keeps twenty a second and calm one. A dip of 12 s gave 49.854 Hz where the truth was near 49.97. Each sample now counts for the time that is nearest to it. Older buckets cannot be corrected.

## A longer sustain time

Plans with the shorter time leave the floor at once, so it truly falls to nothing, and is back in a check-in period. A change of product does the same, and was a notice for its first minute. But that rule asked whether shards were shrinking, and none does here. It now asks when the terms changed, and the preview warns of both.
No gap at all would need homes to be given the longer plans before the sale begins. That was not built.

## Telemetry's log

Two homes gave 4,555 W in a dip of 5 s, and the log had a flat 3,476 W. Homes are heard once in a check-in period, so no live figure can be right. Worse, a dip with no sample yet was not even called an estimate.
Blank cells would be true, but would empty the file of every dip. A statement's series is right, but the export needs no cluster, and a series is not by region. So the file has a last column, `Estimated`, which leaves the grid operators' columns where they were.

## A battery in two fleets

`device revoke` says that the equipment is handed back for good, and the other fleet went on charging it. Rewording the message would have left a customer who has left with a battery that is still commanded.
Either revocation now ends both. The other device does not fall silent, as a revoked one does: its cluster would count its plan for a lease, and never get its unsaved reports. It offers nothing.

## Recordings

Headings had been added one publisher at a time, and Elexon's was the next that failed. Now a column that no heading names is known by what most of its first cells hold, and the command says which it took. Two candidates are refused, unless a known heading decides.
Headings still come first. By content alone, a column of nominal frequencies could be taken for the measurement.

The layouts were taken from programs that read each publisher's files, or from memory, and the tests' files are made up. Deviations in millihertz, as in the research database of grid frequency, and JSON are refused with their cause.

## A reply's address

With `--bind 0.0.0.0` a reply left from the machine's first address, and the home never stayed on UDP. Each request must now keep the address that it came to. A whole address would add 24 bytes to each one that waits in a storm. So the socket numbers its addresses, and the number takes a byte that was padding.
A node that binds one address asks the kernel for nothing more. The prober had the same fault, and learns its own number from its peers' packets.

## Signing in

Each failure to reach the provider was "does not answer", and each failure after that "does not vouch". The libraries keep causes only as text, so each step has a transport that remembers how its last request ended.
The OAuth library also tries a secret in the header and then in the body, and returns the second error. A provider that wants the header so turned every bad code into `invalid_client`. We make both tries ourselves, and give the error of the one that the provider understood.
`apiserver.TestAFailedSignInGivesTheTrueReason` has 28 ways to fail.

## Parquet

fastparquet lacks pages of version 2 and the library's default encoding of text. New files have neither. A stored file in which a name is blanked is written again on each download, so that takes the options of the file itself.
