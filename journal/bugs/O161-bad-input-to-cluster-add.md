# O161: `cluster add` took bad ports and names, and a try that was killed could not be repeated

- **Status.** Mended.
- **Found by** a tester of the operator's tools.
- **Symptom.** A node could be added with a port such as 0 or 99999, or with the name `operator`, which a restore then refuses. After `cluster replace` was killed, the same command said that its folder already exists.
- **Cause.** An address only needed a colon, and only a new cluster's names were checked. Any folder of the node's name was refused, even the empty one that the command had just made.
- **Fix.** A port is a number from 1 to 65535, and a host an IP address or a name. `add` and `replace` refuse `operator` before they ask the cluster. They finish a folder that has no identity yet.
  A whole identity is still never overwritten, but the message says that the node was then added.
- **Tests.** `topology.TestANodesAddressesMustBeOnesThatCanBeDialled` and `bootstrap.TestANewcomersFolderMayBeOneThatAnInterruptedTryBegan`.
  A second reader put the old checks back, and both failed: bad ports and hosts were taken, and so was `operator`, and the empty folder was refused.
- **Run again,** on real processes. Before, port 0 was taken, and an empty folder refused. Now each bad input is refused with its reason, and the empty folder is finished. No command was really killed.
- **Cost.** A port can no longer be given by its service's name.
- **Also.** The guide said to add `cover_percent` to what `contract show` prints, which has that key already. It now says to raise the numbers there.
- **Attacked.** On real nodes: ports 0, +80, 080 and 65536, unspecified and taken addresses, `operator` and `../x` were refused, and a folder with a torn draft was finished. A host's name is not looked up, so `..` is taken, as any misspelt name is.
