# C758: a change of product after a restore disarms the region

Open. It still shows at 98785e8f.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** A booked row turned a region from `static` to `nordic-ffr` 30 s after a restore. Its armed power fell from 40.4 kW to nothing, which was reported. A dip a minute later got nothing, since all 60 homes held plans of no watts. Setting another product with `prearm contract set` did the same, until the fleet had relearned its plans: over two minutes, with an envelope's lease of 24 s.
- **Cause.** By reading: while a shard is learning, `Shard.kept` renews no plan of the earlier product, and no share of the new one may rise.
- **Test.** None yet.
