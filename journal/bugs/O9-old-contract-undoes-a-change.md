# O9: an old contract passed for the current one, and undid a change

- **Status.** Mended. Found by the review of 4872d94.
- **Symptom.** A node that was cut off showed an old contract, so show, edit and set undid a confirmed change. It also answered `contract cancel` with 404, and the block stayed sold.
- **Cause.** Reads and refusals came from the node's own copy of the fleet config, and `contract set` could not tell what its file had been made from.
- **Fix.** A route that answers or refuses from the config first catches up with the fleet group's leader, or gives a 503. `GET contract` says `unconfirmed` if it cannot within a second, and the client then asks the other nodes.
  The contract has a `based_on`, which `contract show` prints. An edit of a contract that has since been replaced gets a 409, unless it changes nothing, as when it is repeated. No other route takes back an edit of what it showed, but the directory's, which is O7.
- **Tests.** These fail without the fix: `apiserver.TestEditingTheContractKeepsAConfirmedChangeWhileANodeIsCutOff`, `TestACutOffNodeDoesNotDenyABookedBlock`, `TestAnEditOfAContractThatHasBeenReplacedIsRefused` and `TestACutOffNodeSaysThatItMayBeOutOfDate`.
- **Run again.** The review's two tests pass, and so does its guard on slow disks.
- **Cost.** One more commit for each of those routes. The API gains two fields, and `contract set` gains `--overwrite`. A file without `based_on` is not checked.
- **What failed.** The review's trial fix tried again while the node's config was old. On slow disks one change then committed five times, and reported failure.
  Our own first fix called a contract confirmed if the node merely knew of a leader. An audit had seen an old one served as a cut ended, and it still was: `TestAnOldContractIsNeverShownAsConfirmed` failed until that read asked the leader too.
- **Attacked.** Three clients raised one share by 1 W, each by read, edit and set at random real nodes, under kills, pauses and wiped disks. 23 edits were confirmed and 44 refused, and the share rose by 23 W. Cut links were not tried. Its guard on slow disks had begun to fail: [O41](O41-cancelled-block-denied.md).
