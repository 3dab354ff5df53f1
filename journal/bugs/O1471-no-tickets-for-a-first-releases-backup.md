# O1471: `restore --tickets` refuses a backup of the first release

Open. No fix has been tried.

- **Found by** a tester of the operator's tools.
- **Symptom.** The command ended with "unknown flag: --tickets". The backup restores whole without that flag, but one machine then writes every node's folder.
- **Cause.** Only format 1's bridge can restore such a backup, and that release had no tickets. A fix would have to add them, and `restore-node`, to its patch.
- **Meanwhile.** The refusal and the guide say what to do.
- **Test.** The case `wide` of `scripts/upgrade` expects the refusal.
