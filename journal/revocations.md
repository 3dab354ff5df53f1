# Telling a home that it has left

**Today.** `prearm device revoke` signs the device's id and key with the authority's key. The shard keeps the signature, and a gateway gives it to the device, which then stops for good.

**The problem.** A revoked home was met with silence, which it cannot tell from an outage. So it followed its fallback: a revoked battery gave 120 W in a dip, unrecorded, and its page said "On fallback".

## Options

These were weighed by argument.

1. *A flag in the sealed reply.* Any node can seal a reply, so one stolen node could end every home's service, and each would need a visit.
2. *A node's word that lapses after some hours.* The home would discharge again in each long outage, and a thief could still switch off every fallback.
3. *A list in the signed directory.* It holds 16 kB, and every home would fetch it at each revocation.
4. **Chosen: a signature for each device.** It costs 73 bytes of snapshot for each revoked device. It covers the key, since a restored cluster may give the id to another home.

A check-in can be shorter than a signature, and no answer may be longer than its request. So the gateway sends a notice, and the signature answers the hello that follows. Only a device that has a signature to fetch gets that notice.

## What went wrong

- The first form had only the agent's half. Its tests passed against a stand-in cluster, while no real node stored or sent a signature. `agent.TestFieldRevokedHomesStop` now goes from the command to real agents.
- The command asks a node for a name's id. A stolen node could have answered with another home's, and had that signed. The command now checks that the id is the name's own hash.

## Limits

A device that is cut off follows its fallback until it reaches a node. A stolen node can withhold a signature, and the device then tries the others.
A device that was revoked with no signature, as by the first release or by a restore, is not told until it is revoked again. `prearm device confirm` does that after a restore.
