# B1045: after a restore, a dip in a block's first lease loses its pay

Open. [B403](B403-a-dip-just-after-a-block-pays-nothing.md)'s page names it as a cost.

- **Found by** a tester of the operator's tools, on five real nodes, in two runs of two.
- **Symptom.** A block lowered 60 kW to 40, and a dip came 1.5 s later. Its pay factor was 1. A backup from before the dip, which had the block, was restored, and both sales were declared.
  The same energy then had an error of 31 or 40%, and a factor of 0. With a backup from after the dip, it stayed 1.
- **Cause.** `salesHistory.before` stops at a sale that was declared, and all forgotten time must be declared. So the score holds only the new contract. A declared change inside an event does get its lease.
