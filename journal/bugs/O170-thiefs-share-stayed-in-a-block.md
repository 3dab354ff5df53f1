# O170: the guide's steps left a thief's share in the operator's own block

- **Status.** Mended. [S62](S62-overwrite-left-a-thiefs-share.md) is the same find, and has since mended the cause.
- **Found by** a tester of the operator's tools, on real processes.
- **Symptom.** A thief added a small share for another region to a booked block. `contract set --overwrite` with the saved file kept it, and said nothing. In the block 160 kW were shown as sold, of 195 kW.
- **Cause.** A contract keeps what its request leaves out, and the saved block did not name that region. The guide cancelled only the blocks that the thief had booked.
- **Fix.** `contract set` names each block that keeps a share which the file does not give. At first the guide had the operator cancel those, and set the file again.
  Since S62, `--overwrite` replaces the file's blocks whole, so the guide has no such step. The notice is still given without `--overwrite`.
- **Test.** `cli.TestSettingAContractNamesTheSharesThatABlockKeeps`. The tester's script was not run again.
  A second reader took the message out, and `TestSettingAContractNamesTheSharesThatABlockKeeps` failed.
- **Cost.** None, since S62.
