# N270: pledges in a ring stopped a group for good

- **Status.** Fixed. No release had it.
- **Found by** `TestStormsStayShortWhileASiteIsLost`, in one order of three.
- **Symptom.** With every node up and every link whole, one shard had no leader for 150 s, until two of its nodes happened to restart. 160 leases lapsed. No promise was broken.
- **Cause.** While homes joined over slow links, probes ran late here and there. Each replica reached a different pair for half a second, and [pledged](../pledges.md) to it.
  To take a pledge back, a replica must have a witness forget it. But each witness had a pledge of its own, and refused all calls from anyone else. Nobody could go first.
- **Fix.** A replica serves as a witness to any seat, whatever it has pledged. That changes neither its log nor its vote, so its own pledge still covers all that it could forget.
- **Test.** `multiraft.TestPledgesInARingAreTakenBack`, which fails without the fix.
