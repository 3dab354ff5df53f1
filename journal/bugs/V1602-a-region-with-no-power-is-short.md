# V1602: a region whose homes all stay without power is short

Open, and no fix exists: a region delivers only through its own homes, and none of them has power. It is reported. The family draws this in about one seed of 25, as in `8810004`, `8820004` and `8820027`, and each such seed fails.

- **Found by** `TestHandOverSchedules/7400008`, under every order. Seed 5100023 shows it too, so no sweep of this family can pass whole.
- **Symptom.** The east had nothing from 22.8 to 28.5 s, when no fault excused that.
- **Cause.** Every one of its homes lost power for 20 s, under a lease of 12 s. The 97% leaves out one lease after that, by when other homes should have their shares. The east had no others, and nothing that a cluster does can make a dark home deliver.
- **Not taken.** The checker could allow for what a region's homes are unable to give. We left it strict, since it would then also pass a region that was sold beyond its homes.
- **Test.** The schedule is kept, and marked.
