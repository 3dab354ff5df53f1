# Trying the new rows

A model that wrote none of these fixes tried them as a user, with the built programs, five nodes on loopback, and the emulated inverter and meter. The verdicts are model-labelled.
**X3 and X11 were not tried, and X8, X9, X10 and X12 only in part.**

| row | tried | verdict |
|---|---|---|
| X1, mistyped files | About 90 cluster, contract, agent and device files: commas, points, units, octal, times with no zone, tabs, repeated keys. Contracts with `--dry-run` | The row's own cases hold. Near ones did not: see below |
| X3, misread equipment | Nothing | Not tried. `prearm emulate` has no flags for such faults |
| X4, a revoked home | Revoked a battery that was still discharging, then played a dip | Holds. It handed back, showed `revoked`, and gave nothing in the dip |
| X5, restores of revoked things | Backed up, revoked a token and a device, and restored | Holds. Old tokens were refused, and only the confirmed one came back. `status --check` failed on the roster, and `device confirm` revoked the device again |
| X6, overwritten files | `backup`, `device enroll`, `audit copy`, `keygen`, `init` and `restore` onto files in use, their own input, or a link; one name for two outputs of `settle` | Holds. Each refused, or kept the earlier file. `backup` onto the authority's file renames it, where a refusal would be kinder |
| X7, the authority used unasked | Four commands that need it, with tokens that may read and administer, and the file beside the profile; six more with the first token | Holds. All were refused |
| X8, nothing recorded | `status --check` with no meter | It fails, as it should. Closing with records missing was not tried |
| X9, unsafe defaults | A battery of 5,000 W with no `owner`, and an export limit of 3,680 W | It keeps 20%, and offers 3,680 W. Cards and a charger's polling were not tried |
| X10, bad restores | Backups that were cut, empty, edited, compressed, another fleet's, or incremental with no base; changed regions | All were refused, and left no folder. A backup joined to a copy of itself restores. Folders from before the release were not tried |
| X11, very large shards | Nothing | Not tried |
| X12, descriptors and disks | A node with a limit of 512 open files | Refused, with the cause. Idle connections and full disks were not tried |

## Fixed

- **Text with no value was taken as left out.** `password: #4711` is a comment in YAML, and the agent started with it. `init` took `contract: {product: }`. Both are refused with their line, as a blank number already was.
- **A bad duration named no line,** as in `sustain: 15 min`.

`TestNoSectionOrValueIsChangedInSilence` has both.

## Left

- `password: !abc` is a tag in YAML, and the agent started with it. It was not tried again after the fix.
- A block with no `shares_mw` passes a dry run. So if that key loses its indent, it changes the standing contract instead. The dry run does show this.
- A block with no `from` is refused as running "from 0001-01-01". That, a region named `null`, and values out of range name no line.
