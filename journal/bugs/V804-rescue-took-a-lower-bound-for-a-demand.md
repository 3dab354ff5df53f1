# V804: `rescue` failed batteries that had answered in full

Fixed, in the check. With seed 28499432 it said that the batteries did not answer a dip: "18180 W of 0 W", at 135.1 s. That is 101% of the share.

The rule failed whenever the last answer about capacity before a dip was 0. Played again, the trial held, but showed how near that is. The dip at 135.5 s begins as soon as one node lists a plan for every home of the restored cluster.
The reported capacity had been 0 only 2.4 s before, and after `recover` only 0.7 s before. The first record was not kept, so we cannot say whether its 0 was old, or from a node that had yet to hear the shard.

The batteries now owe 97% of the greater of that answer and the homes' listed shares, which is stricter. That answer must not be 0. So the operator of a new cluster now waits until every node reports some reserve, within the same time as for the homes' plans. `TestBatteriesOweADipWhatWasCalledArmed` tests the rule.
