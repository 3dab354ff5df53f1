# K33, K34, K35, K38, K39, K42, K43, K94, K30, K32: holes that the threat model admits

- **Status.** Open
- **Found by** reviews of the design.
- **Symptom.**
  - K33: a stolen root key cannot be replaced without visiting every home.
  - K34: a stolen node uses a token that it has seen, and makes its own with it.
  - K35: three retired identities give a node with an empty disk a false fleet config.
  - K30 and K32: a leader that lies changes a saved report, and two stolen nodes forge one.
  - K38 and K94: a stolen node can drop delivery by 19% in a second, move shared batteries with no dip, falsify FCR-N's log, and stop a signed test.
  - K39: tags that a stolen token replaced cannot be found again, nor can the earnings of homes that it removed.
  - K42: the owner's password crosses plain HTTP, `--pprof` asks for no token, disks are not encrypted, and releases are not signed.
  - K43: a forgotten home's name is still served from the audit log. See also [O408](O408-forget-misses-stored-statements.md).
- **Cause.** Every node has every traffic key, sees tokens in the clear, and is believed inside Raft. Nothing revokes a certificate, and the audit log keeps names but not old values.
- **Proposed fix.** Name a successor to the root key in credentials. Sign each request. Put the members' serial in a node's identity. Log old tags, and ids in place of names. K42's parts are separate jobs. K30, K32, K38 and K94 need signatures on the hot path, which [cost 40%](../endorsements.md), or the authority on line.
- **Test.** Marked as expected to fail: `node.TestAStolenNodeCannotUseATokenThatItHasSeen` (K34), `node.TestThreeRetiredIdentitiesGiveNoFleetConfigToAnEmptyNode` (K35), `apiserver.TestTagsThatAStolenTokenReplacedCanBeFoundAgain` (K39), `apiserver.TestAForgottenHomesNameIsNotServedFromTheAuditLog` (K43), `device.TestAStolenNodeCannotStopATest` (K94), `multiraft.TestALeaderThatLiesCannotChangeASavedReport` (K30), `shardserver.TestTwoStolenNodesCannotForgeAReport` (K32). None shows K33, K38 or K42 yet.
