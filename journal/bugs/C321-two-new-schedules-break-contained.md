# Two of 1,500 new schedules break `contained`

- **Status.** Open. Neither has been traced, or played again.
- **Found by** the audit: seeds 3968200 to 3968299 of all fifteen families, at b3caa983, with goroutines running freely.

| schedule | what the checker says |
|---|---|
| `TestCrowdedSchedules/3968260` | At 37.0 s the north was reported at 84,474 W, though its honest homes had acknowledged 112,490 W. Its liars are rated at 11,040 W |
| `TestHarshSchedules/3968285` | From 99.1 s the south's honest homes were planned for 55,804 W of 67,900 W. Its liars are rated at 3,680 W |
