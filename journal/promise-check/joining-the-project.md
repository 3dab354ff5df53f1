# The promise check joins the project

## The problem

The check was kept apart, and knew only 7561ec7a. It sent no `Prearm-Turn`, named no members in a decision, confirmed no token after a loss, and could not read the wider history.
Five of its lines had been restated. It is now [`promises/`](../../promises/README.md), adapted by someone who wrote none of the product's changes.

The danger in adapting a checker is that each false alarm invites an excuse which also hides a true one. The eight trials' scenarios are drawn as before: the same seed gives the same faults.

## What was narrowed or widened, and why

| line | change | stricter or looser | the forgery that it still catches |
|---|---|---|---|
| 7 | 75 s after the sustain time. No trial's dip lasts that long, so the checker keeps 46 s | the same | |
| 12 | Mixed products share only watts, since no droop line covers a static response | looser, as restated | static plans pass their own contract under a larger droop one |
| 12 | Each product keeps to its own curve, valid plans get one lease only, and the fleet has no ratings to spare | stricter | four, with a change of contract |
| 12 | An old response ends when the setpoint falls to the smaller plan that waited for it | looser; see below | none is aimed at that line |
| 23 | A row may say `membership_unknown`, if the device was enrolled or revoked within 5 s of a time when the meter was off | looser | a home's row says so |
| 25 | A report from a boot whose end a rollback took has no shape, like one whose end a power cut took | looser, as restated | a dated report is unplaced; none is aimed at that line |
| 26 | The baseline and the assumed energy are held to the physics (107) | stricter | a baseline one watt up; a tenth less assumed |
| 43, 49 | A token from before a loss may be refused, until 2 s after it is confirmed | looser | refused later, or with no loss |
| 49 | A restarted node may give a token 503 for `capacity`, for as long as it always could for `contract` | looser, as restated | refused later, or refused to the authority |
| 53 | A node that restarted behind a cut must answer a token nothing but `cluster` | stricter | it gives the capacity |

Lines 87 to 107 are new. The check plays 87 to 89, 91 to 95, 100 to 104 and 107, and parts of 96 and 105. It does not play 90, 97 to 99 or 106.

All 24 old forgeries of the operators' record are still caught, and all 20 of a history, which were ported from Python and now run on a stored history in under a second.

## Turns

| option | verdict |
|---|---|
| Ask the same node for its turn, and wait | No change would ever reach a paused node, and those are the ones most worth having |
| Always send the last turn heard | Nearly every contract would get 412 |
| **Ask for 200 ms, then use the last one heard. Answer 412 with a new turn** | Chosen. `disks` confirms 2,000 changes, and half of its bookings are first refused with 412 |

A request that must be refused is sent with a turn, or a 428 would pass for the refusal under test.

## The bridge

The simulator founds clusters in its own format, so this tree's cannot start the release's nodes. The trial `bridge` runs the *release's* simulator, and replaces the program under it, as a package does.
That also gives it the release's homes and client. The price is that it cannot read the new disks, so promise 20 is not judged in that trial. Statements and lists of activations still show every saved report.

**A wrong guess:** that the switch follows the commit within 20 s. With some 40 revisions to store it took 22 s, and the check blamed the old rules for giving no 428. A longer fixed window would excuse more.
So each node is asked five times a second which rules it has, and only the time between its two answers is excused. No change was confirmed for 4 to 5 s.

## Other wrong guesses

- **No older token may read once three disks are lost.** 99 reads broke that, all before their node knew of the loss. Reads get the 2 s that a revocation gets. Changes get none, and are sent 40 times a second as the groups go on.
- **The fleet needs no allowance in the second checker.** It then found 3,570,003 W, where 3,570,000 W are allowed. One home had fallen from an old response of 959 W to a new one of 956 W, and was still counted at 959 W.
  [That miscount was known](second-checker.md), and the allowance had hidden it. It was mended, and the allowance stayed out.
- **A baseline is what the home drew while it delivered.** In `outage`, a battery's true baseline fell to nothing between its first command and its first watt. Its record was right, and the new rule wrong. The rule counts from the first command.
- **Half a second's margin at a cut's end costs nothing.** A waiting node takes 2 s to refuse, so with one seed no call was left to judge, and two forgeries were missed. The margin is 0.1 s.
