# H427: a report was saved by the wrong cluster

Fixed. A tester of homes let a downward battery with an unsaved report join the upward fleet too. The upward cluster called the report saved, and the downward record stayed `missing`.

## The cause

One name gives one id in every cluster, and a state was found by the id alone.

## The fix

`keys.json` now names the authority, from the first probe or start. In a released agent's folder the signature of its directory tells the same. Before a probe or a start, `claimFolders` sets aside
a state that is of another cluster, and gives each device its own, wherever that is. The keys are written first, so a power cut never parts a state from them.

Putting the authority in the state's name was simpler, but a read-only card cannot rename a file, and an agent that was taken back a release would have started blank. A refusal would have left the owner to move files by hand.

Three more faults of the kind were mended. The agent started in another device's folder, which only the probe refused. A renamed credential got a new folder, without the owner's opt-out. And a probe of one direction vouched for the other.

The tests are `TestAStateIsUsedOnlyWithItsOwnCluster` and `TestAnAgentStartsOnlyInItsOwnFolderAndOnTheSideThatWasProbed`.

## What cannot be known

A released agent that never reached its cluster left no sign of it, so its state goes to the credential under which it is first upgraded. A released probe does not say its direction, and is believed for both.

## Attacked

Folders of both releases, one of them in two fleets, went to the new agent, back to the last release's and forward again, with a kill at each step. No version went back, and no probe was needed.
[One damaged character](H590-one-damaged-character-set-a-state-aside.md) in the keys set a state aside.
