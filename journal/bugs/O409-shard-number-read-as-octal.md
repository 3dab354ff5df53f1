# O409 = S403: `--shard 0012` was read as octal

Fixed.

- **Found by.** A tester of the operator's tools, and one of the API.
- **Symptom.** The guide says to give an id's first four hex digits. `000a` was refused, and `0012` gave the region shard 10, for good.
- **Cause.** The flag library lets the prefix choose the base. So did every other numeric flag: `--event 010` excluded a device from event 8.
- **Fix.** `command.Execute` has every whole number read in base ten. `--shard` takes an id, its first four digits, or a shorter decimal number. It refuses `1002`, which could be either.
- **Cost.** Other flags no longer take `0x10`.
- **Tests.** `command.TestAFlagsNumberIsReadInBaseTen`, `cli.TestAShardIsNamedByTheFirstDigitsOfAnID`.
