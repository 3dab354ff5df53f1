# Features that are built, and wait

A feature enters the product only whole, once someone new has used it beside the others. These have not got so far. They are one patch, [`battery-money-back-office`](../experiments/features/battery-money-back-office.patch), which applies to a10f10c8 with `git apply`. It has their guides and their journal pages.

| feature | used by someone new | what is known to be missing |
|---|---|---|
| A battery follows its owner's schedule while it is sold, and is told of a coming sale | no | 16 of the real week's 84 pieces were played, and passed. A schedule's step just before a dip puts the battery's lag in the report, and neither checker sees it. No real inverter, nor MQTT over TLS |
| Each product takes the batteries that are fast enough for it; `prequalify` plays the energy test | no | The shared battery's megawatts were measured before this, with the old probe |
| Prices, groups and each home's earnings | yes, which found six faults, all mended | One dead shard fails `pay --device` for every home. Offers are sampled every 20 s, so a sale of 80 s paid one home half as much again as it should. A step of the backup guide did not end the forgotten time as it says |
| A token for customers, a feed, and booking a week at once | no | With 772 blocks, two tests of booking were never seen to end. A removed home that is unplugged is `missing`. The feed deletes nothing |

Together they have been built and vetted, and a few of their tests run. CI has not run on them. Format 4's files must be renewed, and the changes to checks in the patch have had no second reader.
They change the bytes of entries, so most drawn schedules will take another course.
