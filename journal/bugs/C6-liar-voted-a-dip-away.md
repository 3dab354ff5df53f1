# One liar in a region that was cut off voted a dip away

- **Status.** Mended.
- **Found by.** The review of 4872d94.
- **Symptom.** The responses of the silent homes left the ceiling and were lent: 123% of the contract was in force.
- **Cause.** A poll's quorum is a part of the homes that are heard. Among the few that a cut has missed, one liar could decide it.
- **Fix.** A poll finds calm only if a tenth of the enrolled homes, or 60, are present, and the shard has not been silent in the last 15 s (`Shard.enoughVoters`). Otherwise the rest of the fleet's evidence decides.
- **Tests.** `shard.TestALiarInARegionThatIsCutOffCannotVoteADipAway` and `TestAFewVotersCannotVoteADipAway` fail on the old code.
- **Run again.** They are the review's two cases, which pass.
- **Cost.** A shard finds no calm of its own for 15 s after a silence, or while nearly all of its homes are away. With no other shard to ask, silent homes' room is freed that much later.
- **Attacked.** The review's cases were run again at 10da2df, and pass. On real processes, 93% of one region and 85% of another were cut off through a dip, with 2% of all homes flooding votes for calm. Every promise was kept. By test, promise 5 also held for regions of 10 to 50 homes in a dip of 14 minutes, with one liar and up to four honest homes heard.
