# The review's scripts, the drills and the field test

The scripts were [run again at 4e8a253](#the-scripts-again-at-4e8a253). The rest of this page is of 081a94c.

Each was run once, on real processes, by someone who wrote none of the fixes. The machine was busy, with a load of 110 to 230 on 32 cores. No script had to be changed.
**One bug still shows: O5, which is a known issue.**

| script | row | result |
|---|---|---|
| `slow-rotation.sh` | N1 | passed: every node holds both secrets |
| `survivors-differ.sh` | N2 | passed |
| `operator-restore-order.sh` | [O5](../bugs/O5-superseded-restore.md) | **failed**: no home is armed, and `status` says `directory_superseded`. A copy that then follows that warning's remedy passed |
| `operator-two-replacements.sh` | O7 | passed |
| `operator-zone-lost.sh` | O8 | passed |
| `operator-profile.sh` | O12 | passed |
| `apiflood.sh`: `healthz 5 20`, `readyz 5 20`, `read 5 16` | S2 | passed: every check-in was answered |
| `apiflood.sh stall 1 400` | S3 | passed: the node grew by 28 MB |
| `size-undated-past.sh` | B6 | passed, at 1,679 MB at most. With a live meter both requests are refused, as [its page](../bugs/B6-undated-past-exhausts-nodes.md) says. Its first start ended at once, since the program that it builds had not been copied in |
| `block-ends-before-loads-are-back.sh` | C3 | passed: the second dip got 104.9% |
| `upgrade-under-faults.sh` | | passed |
| `skip-fuzzer.go.txt` | | not run: it is a test inside one process |

The six drills passed (`TestTheDrill…` in `internal/sim/audit`, seed 1). So did `TestFieldOneDipInTwelveHomes`, and the JavaScript device's 54 tests.

## The 22 promises that the check does not judge

None is covered whole by these runs. Other tests of the project may cover more; they were not run for this.

| promise | covered | not covered |
|---|---|---|
| 56, slow disks | a rotation with the fleet leader's syncs at 600 ms | homes' leases; syncs of up to 2 s |
| 63, changes of the nodes | adding and replacing, also two at once and with a zone lost; a replaced thief is refused | draining; removing |
| 64, backup and restore | restores into two versions arm the homes, and keep closed statements. **Broken** by O5 | `recover` |
| 72, a stolen node's cut | delivery fell by at most 7.0% in a second | any fleet but the drill's |
| 73, stolen nodes | one thief, who bypasses the API | two |
| 74, the guide after a theft | a token of each role, a node and a backup | thefts together |
| 75, a stolen backup | the drill's thief | not judged beyond what that thief tries |
| 78, the probe | sound equipment passes | its refusals |
| 79, handing back | at a stop, and within 8.4 s of a kill | real equipment, as for 78 and 81 |
| 81, the agent's power cut | a killed agent's checkpoint is settled | unsynced writes; a full or failed disk |
| 85, the documents' commands | the guide's steps after thefts, as written | the README, the tutorial and the rest of the guide |
| 86, exit statuses | `status --check` fails on a shortfall, and passes when armed | a rewritten audit log; a `sim run` that breaks a promise |

**Not covered at all:** 37, 55, 59, 61, 69, 77, 80, 82, 83 and 84. Nor is the rate of 7. Of 62, taking an upgrade back held.

## The scripts again, at 4e8a253

Each was run once, unchanged and two at a time, by someone who wrote none of the fixes, with the program that the promise check had just passed.
The machine was busy with the audit, at a load of about 40 to 130 on 32 cores. **Twelve runs passed and one failed: O5 still shows.**

| script | row | result |
|---|---|---|
| `slow-rotation.sh` | N1 | passed: every node holds both secrets |
| `survivors-differ.sh` | N2 | passed |
| `operator-restore-order.sh` | [O5](../bugs/O5-superseded-restore.md) | **failed**, as before: after 90 s no home is armed, and `status` says `directory_superseded`. The warning's remedy was not tried again |
| `operator-two-replacements.sh` | O7 | passed |
| `operator-zone-lost.sh` | O8 | passed |
| `operator-profile.sh` | O12 | passed |
| `apiflood.sh`: `healthz 5 20`, `readyz 5 20`, `read 5 16` | S2 | passed: every check-in was answered |
| `apiflood.sh stall 1 400` | S3 | passed: the node grew by 30 MB |
| `size-undated-past.sh` | B6 | passed, at 2,134 MB at most, of the 4,096 MB allowed. With a live meter both requests are refused, in 6 s each |
| `block-ends-before-loads-are-back.sh` | C3 | passed: the second dip got 104.9% |
| `upgrade-under-faults.sh` | | passed |

**Not run this time:** `skip-fuzzer.go.txt`, the drills, the field test and the JavaScript device's tests.

The scripts alone reach four of the 22 promises, each in part:

| promise | covered | not covered |
|---|---|---|
| 56, slow disks | a rotation with the fleet leader's syncs at 600 ms | homes' leases; syncs of up to 2 s |
| 63, changes of the nodes | adding and replacing, also two at once and with a zone lost; stolen nodes leave the directory | draining; removing; that a replaced node is refused |
| 64, backup and restore | restores into two versions arm the homes, and keep closed statements. **Broken** by O5 | `recover` |
| 86, exit statuses | `status --check` fails on a shortfall, and passes when armed | a rewritten audit log; a `sim run` that breaks a promise |

**Not covered by them:** 37, 55, 59, 61, 69, 72 to 75, 77 to 85, and the rate of 7. Of 62, taking an upgrade back held.
