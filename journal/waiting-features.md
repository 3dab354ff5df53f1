# Features that are built, and wait

A feature enters the product only whole, once someone new has used it beside the others. These two have not got so far. Each is a patch that applies to 3e1fd335 with `git apply`, and has its guides and its journal page.
CI has run on neither, nobody new has used either, and their changes to checks have had no second reader.

## FCR-N

[The patch](../experiments/features/fcr-n.patch) has the continuous plan, its accounts, tallies, the measured log, pay, both checkers and a family of schedules. Its page, `journal/fcr-n.md`, lists what each part lacks. Format 4's files must be renewed after it, and it adds a byte to messages between groups, so drawn schedules may take another course.

- **It gives wrong answers.** When the line moves in a dip, a home's record for that dip is up to 5% short. Its scenario fails for that, and so do two of the seven seeds that were played.
- FCR-D sagged to 66% for about 50 s when a nearly full sale of FCR-N began at two minutes' notice. That is not traced.
- A simulated fleet fails `prequalify`'s test of energy.
- The real week, 1.8 MW from 1,000 batteries, the cost to `busy`'s wait and the 100 seeds have not been tried.

## Testing a maker's firmware

[The patch](../experiments/features/device-test.patch) has `prearm device test`, which judges 70 rules of the protocol and names 15 that it cannot. The JavaScript device passes it, and serves FCR-D.
It rewords rules 4 and 8 of the protocol's page to what the Go device has always done, which needs a second reader. Its tests take about 100 s of processor.
