# K6: another kind of output onto a backup is not refused

Not a loss. The list of known faults had it, from a reading of the code.

A file that is in an output's way is renamed, with its time and checksum in the new name, and the command says so. No byte is overwritten, which is what line 98 of the promises demands.
Only the files that a node or a recovery finds by their names are refused. A backup, a list of devices and a key are always named by the operator.
