# C3402, H3107: each of a battery's plans has the whole rating

- **Status.** Mended
- **Found by** two testers, one with simulated homes and one with a real agent.
- **Symptom.** Batteries that sold FCR-D and FCR-N were rerated to 1,000 W, and a dip got up to 1,995 W from one.
- **Cause.** The planners for dips and for FCR-N each applied the whole rating. The home keeps its two plans within its battery, but it is not told of a lower rating.
- **Fix.** One bound covers both. The plan for dips gets the rating, less the share or the room of FCR-N, as the home's own offer does. FCR-N rises only into what that plan leaves, by the most that it may have in force. Both plans travel in one reply, so the first after a rerating fits.
- **Test.** `shard.TestOneRatingBoundsBothOfAHomesPlans`.
- **Cost.** A battery that is charging could offer more than its rating to the two together, and now cannot. After a rerating, FCR-N keeps its room and dips lose theirs.
