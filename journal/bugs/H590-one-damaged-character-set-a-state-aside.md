# H590: one damaged character set a home's state aside

Fixed. A tester of [the fix to H427](H427-a-report-went-to-the-wrong-cluster.md) found it. No release has it.

A home had an unsaved report. One character of `keys.json` was changed, and the agent restarted. It moved its state to `other-cluster-*` and began with a blank one. The record was `missing`.
That happened with the authority's field, and with the directory in a file that the release wrote. Before that fix, the same damage cost only a handshake.

## The cause

The file has no checksum, and one field of it decided whose the state was.

## The fix

Three fields can name the cluster: the authority, the signed directory and the credential's digest. Any one is now enough, since damage cannot make another cluster's look like ours.
A checksum would not have helped the files that releases wrote. The test is `TestOneDamagedFieldOfItsKeysCostsNoState`.

## The cost

No more lines. A release's file whose directory is damaged still looks foreign if the credential is replaced at the same restart. The state is then kept aside, not deleted.
