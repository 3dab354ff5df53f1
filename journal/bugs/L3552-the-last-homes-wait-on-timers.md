# L3552, L3553, K66, K67, K3027, K3028, V3000: large fleets re-arm later than promised

- **Status.** Open
- **Found by** the benchmarks, and runs of a million homes on seven machines, on 0.3.0.
- **Symptom.** Nothing was lost in these, and no lease lapsed.
  - L3553 and K66: with no fault, the slowest of a million homes took 31 s in `busy`, and of six million 56 s. With a site lost they took 47 s and over 65. The promise is 30.
  - L3552: cut all nodes' power for 15 s in a storm. The p99 wait is 80 s. For 20 s after the elections the nodes are 90% busy, and answer little.
  - K67: a new home waits 15 s after one lost packet. One that reboots [forgets its pacing](N350-a-joining-fleet-kept-the-links-full.md).
  - K3027: 240,000 homes re-arm 7 to 11% more slowly than under 0.2.0, and sometimes take twice as long.
  - K3028 and V3000: a slow node keeps all of its homes or none, and a first storm sends twice the packets. In `TestSlowMachineSchedules/8100019` a storm took 1.27 times as long as with that node dead, where 1.25 is allowed.
- **Cause.** Homes are told beforehand when to send and resend. Each lost packet costs 5 to 6 s however idle the cluster is, and in a first storm that timer is too short. The cold start and K3027 are not traced: deriving keys again, and replaying the log, are suspects.
- **Proposed fix.** Have the gateway call whoever is missing, once it has room. Let a cold node serve before its other work. Weigh nodes by what is seen of them.
- **Test.** Marked as expected to fail: `device.TestANewHomeIsArmedInTimeThoughItLosesAPacket` (K67). None shows L3552, L3553, K66, K3027, K3028 or V3000 yet.
