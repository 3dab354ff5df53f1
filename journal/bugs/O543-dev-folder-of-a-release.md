# O543: `prearm dev` refused the folder that the release's had made

Fixed.

- **Found** by a tester of the operator's tools.
- **Symptom.** It said that the folder "is the bridge's until the upgrade is committed", and a commit takes a running cluster.
- **Cause.** A node becomes the bridge by replacing its process. `dev` runs five nodes in one process, and never did that.
- **Fix.** `dev` runs each node that needs a bridge as a `prearm node` of its own, which upgrades as any node does. It says that there is an upgrade to commit. From the next start the nodes are in one process again.
- **Not chosen.** Handing over to the bridge's `dev`: its nodes switch one by one, and an interrupt between two would leave folders that neither program could run together.
- **Test.** `scripts/upgrade dev`, which also leaves one node behind.
- **Cost.** Five more processes until then.
