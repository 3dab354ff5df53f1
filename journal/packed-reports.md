# The disk, at twenty dips a day

## The problem

Thirteen months at twenty a day is 7,900 events, and every home reports each. We played `busy`'s seven dips with 12,000 homes on five real nodes, and read one node's archive.
A report took **55 bytes**, and Pebble added 1%. For a million homes that is 435 GB, five times over: 310 GB on each of seven nodes.

63% of the reports said that their home had no share. Those took 36 bytes each, and the others 88. So the idle majority was only two fifths of the disk.

**The floor.** A block must be readable by itself, in a backup or an export. An id has 48 random bits and a boot's nonce 32, so ten bytes cannot be packed at all.

## Options

The same 70,000 reports, in blocks of 20, 100 and 500. Times are for blocks of 500, on a crowded machine.

| | bytes a report | µs to pack | |
|---|---|---|---|
| plain | 55 | | |
| S2 | 44, 42, 41 | 0.15 | |
| zstd | 43, 38, 36 | 0.8 to 1.0 | |
| columns, then zstd | 35, 31, 30 | 0.5, and making the columns | |
| columns, each with its own Huffman code | 36, 30, 27 | 0.4, and making the columns; 4 in blocks of 20 | It needs a second codec of every field |
| each varint against its like in the report before | 38, 34, 34 | about 1 | |
| **that, with steps and levels of power coded apart** | **35, 31, 30** | **0.6** | chosen |

Replicas compare a hash of their blocks, and two versions of a library may compress differently. The chosen code is a fixed function of the reports. It knows only that a report is a nonce and
a run of varints, so a new field cannot be dropped by it. Format 1's blocks begin with an id, so they are told apart, and are read as they are.

A report with no share takes 16 bytes, and one with a share 54. **The thirteen months take 240 GB for a million homes,** or 170 GB on each of seven nodes. Backups shrink alike.
Real homes differ more in their numbers and versions than new simulated ones, which should add two or three bytes to either form. A longer dip adds about two bytes for each point of power.

## The price

Every replica packs as it applies, so a storm pays up to 3 µs a report over all five. Unpacking adds 0.7 µs to each read. A block of one report is ten bytes larger than it was.

## Not built

- **Packing later, in calm.** It would spare the storm, but use more processor time in all, write each block twice, and be a backlog under sustained dips.
- **A position in the roster in place of the id** would save four bytes, but a block could then be read only beside its shard's snapshot.
- **Keeping only a bit for a home with no share.** Its date, depth and length are what place it in an event, and what show a dip that the meter missed.

## Wrong guesses

- That the reports with no share were most of the bytes.
- That differences alone would beat zstd by much. Half of a power's points repeat the watts before, and a code of one width paid eight bits for each zero.

## Is anything else left over?

`TestSustainedDipsBuildNoBacklog` plays a hundred dips in an hour, 36 s apart, on 52 homes and five nodes in virtual time. Before each dip no home is still waiting or past its quota, and every seat has caught up.
The median wait in each fifth of the hour was 465, 458, 471, 479 and 474 ms. Half an hour after the last dip all hundred statements had settled by themselves, with no record missing, and every promise was kept.

Virtual time has no processor to fall behind, so this shows only that nothing is put off. Reports are proved and packed as they are saved, and `busy` shows the cost of seven dips at full size.
A home's quota refills by 8 kB a day, so twenty reports a day may average 380 bytes. These took 55.
