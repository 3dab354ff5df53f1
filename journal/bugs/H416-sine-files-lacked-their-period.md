# H416: a sine test's headings lacked its period

Fixed.

- **Found by** a tester of outside equipment and rules, who read in the Nordic operators' test programme that each heading ends in the period, as in `InsAcPow10`.
- **Cause.** Every test's file had the same headings.
- **Fix.** Each of a sine test's ends in its period. Running `prequalify` again on the same folder writes the files anew, and plays nothing that it holds.
- **Test.** `prequalify.TestASineTestsHeadingsEndInItsPeriod` failed before.
- **Cost.** A program that reads those files by their headings must allow for the number.
