# Trying the new rows

A model that wrote none of these fixes tried them as a user, with the built programs, five nodes on loopback, and the emulated inverter and meter. The verdicts are model-labelled.
For X3 and X9 it changed copies of the emulators. Each time is from one run, with all five nodes on two cores of a busy machine.

| row | tried | verdict |
|---|---|---|
| X1, mistyped files | About 90 cluster, contract, agent and device files: commas, points, units, octal, times with no zone, tabs, repeated keys. Contracts with `--dry-run` | The row's own cases hold. Near ones did not: see below |
| X3, misread equipment | A charger with a car of 2,000 W that also reported 6,000 W at the `Inlet`, whole and by phase. An inverter that answered only unit 0, and changed `W_SF` to tenths in service. Then a dip | Holds. The car offered 2,000 W, and was settled for 14,195 J in 7.25 s. The battery gave 2,590 W, and its record says so. With no `unit: 0`, the probe said to check the unit |
| X4, a revoked home | Revoked a battery that was still discharging, then played a dip | Holds. It handed back, showed `revoked`, and gave nothing in the dip |
| X5, restores of revoked things | Backed up, revoked a token and a device, and restored | Holds. Old tokens were refused, and only the confirmed one came back. `status --check` failed on the roster, and `device confirm` revoked the device again |
| X6, overwritten files | `backup`, `device enroll`, `audit copy`, `keygen`, `init` and `restore` onto files in use, their own input, or a link; one name for two outputs of `settle` | Each refused, or kept the earlier file. But `backup` onto the authority's file renamed it: see below |
| X7, the authority used unasked | Four commands that need it, with tokens that may read and administer, and the file beside the profile; six more with the first token | Holds. All were refused |
| X8, nothing recorded | `status --check` with no meter. Closing with a recording that was 17 s out, so that no report fitted | The check fails, as it should. The statement closed, with 200 of 200 records `unplaced`: see below. Closing with records `missing` was seen refused only in the tests |
| X9, unsafe defaults | A battery of 5,000 W with no `owner`, and an export limit of 3,680 W. A charger that was shown two cards, and counted its polls | Holds. It keeps 20%, and offers 3,680 W. The second card was `Invalid`. A charging car was polled 4 times in 40 s |
| X10, bad restores | Backups that were cut, empty, edited, compressed, another fleet's, or incremental with no base; changed regions. A folder and a backup made by 4872d94 | Holds. All were refused, and left no folder. Those of 4872d94 were refused by name, and the folder kept its checksum; a node asks for the bridge first. A backup joined to a copy of itself restores |
| X11, very large shards | 480,000 homes enrolled in a region that was founded for 1,000. Then a backup, and a node with its folder deleted | Holds, as far as tried. A token was refused. With the authority the region split into six shards, the largest of 130,000. The backup took 4 s, and the node refilled in 9. `status` expected a storm of 3.2 s, and of 15.2 once the nodes had measured themselves. No storm was played, and the homes had no history |
| X12, descriptors and disks | A node with a limit of 512 open files. One with 1,024, and 8,000 idle connections to its two ports. Five nodes on a volume with 627 MB left, and a list of 300,000 homes | Holds. The first was refused, with the cause. The second had 576 files open, and made a token and a backup. The enrolment was refused whole, no node stopped, and `status --check` failed |

## Fixed

- **Text with no value was taken as left out.** `password: #4711` is a comment in YAML, and the agent started with it. `init` took `contract: {product: }`. Both are refused with their line, as a blank number already was.
- **A bad duration named no line,** as in `sustain: 15 min`.
- **`password: !abc` is a tag in YAML,** and the agent started with it. Only YAML's own tags are taken. `TestNoSectionOrValueIsChangedInSilence` has these three.
- **A statement of unplaced records closed with no objection.** That has [its own page](closing-unplaced.md).

The 13 YAML examples in the documents and help of 7561ec7a are still taken, after all the changes on this page. So are its 36 main scenarios, though not all their recordings were at hand.

### A value out of range named no line

Ranges are checked long after the file is read, and a contract's on another machine.

1. *Put the ranges in the file's types too.* Each rule would be written twice, and the envelope is known only to the cluster.
2. *Look for the key in the message.* Any rewording would lose the line.
3. **Chosen: the error carries the field's path** (`protocol/field`), and whoever read the file finds the line. The API sends the path as `errors[].location`. Scenarios had such a type of their own, which is deleted.

Contracts, cluster files, products, register maps and the agent's limits use it. A block with no `from` or `to` says so. On the way we found that `--dry-run` did not check the envelope, and added that.

### A key that lost its indent

A block's `shares_mw`, unindented, changed the standing contract.

1. *Require shares in each block.* The first release allows a block that changes only the product. Nor would it catch an unindented `product`.
2. *Refuse a block that sets nothing.* One may change only a booked block's end, and this misses a block with a product.
3. **Chosen: refuse just the layout that can mean both.** That is `shares_mw`, `product` or `products` straight after a last block which lacks it, and is not in braces. Moving it above `blocks` says that it is the standing one.

### `--overwrite` left a region's product

`contract show` prints no `products` while there are none, and the API keeps what is not named. So the guide to a stolen token did not undo a thief's product.
Printing every region's would make an edit of `product` do nothing, and would not help files that are already saved. So `--overwrite` gives the file's `product` to each region for which it has no other.
The other terms were already shown in full.

### `backup` renamed the authority

Keeping the earlier file suits one that the command is meant to renew. A node or a recovery looks for the others by name. So such outputs are refused onto an authority, an identity, a profile, a ticket, a copy of the audit log or a node's data.
Comparing paths with the flags would miss a renamed copy, so it goes by what the file holds. `settle` looks before it reopens anything.

## Left

- A driver's own settings, such as `parity` or `url`, are checked when the equipment is opened. The error names the key and the value, but no line. Nor does one for a key that is missing from the top of a file.
- Another kind of output onto a backup, a list of devices or a device's key keeps that file under a new name, and says so. It is not refused.
