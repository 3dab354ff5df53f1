# A meter that took over after a gap made its dip too long

- **Status.** Mended.
- **Found by** a tester of the fix of [B8](B8-dip-with-a-refused-date.md), with the real meter and books in virtual time. No real clock was set wrong.
- **Symptom.** One meter stopped in a dip of 10 s, and another started 1.3 s later. If its clock was 2 s slow the event lasted 23 s, and if it was 20 s fast, 30 s.
- **Cause.** The rest of a dip was taken by the first meter's clock only if the two had samples of the same moments.
- **Fix.** It is also taken so if the first stopped in the dip, the second begins in it within 30 s, and its clock is over 0.5 s ahead or would be refused.
- **Test.** `refmeter.TestAMeterThatTakesOverAfterAGapDoesNotLengthenTheDip`, which failed before.
- **Run again.** That test is the first case. The 80 kept schedules that reboot the meter pass in order 1.
- **Cost.** As in B8, that rest is posted only once the dip is over.
- **Attacked,** in virtual time only. A second meter that was 2 s slow, and started 1 s after the first had stopped, made a dip of 10 s an event of 8 s. The rule now holds for a clock that is over 0.5 s slow too: see [B8](B8-dip-with-a-refused-date.md).
- **Attacked,** by another, by reading only. No harm was seen in the rule for a slow clock. It still needs a first meter that stopped in the dip, and a gap of at most 30 s by the nodes' clocks.
