# U405: a double click suspended a home and resumed it

Fixed. A tester of the console double-clicked *Suspend*. *Resume* had taken its place by the second click, five times of five.

A button ignored clicks only while its own deed ran. Now no button that does anything takes the second click of a pair, by the browser's own count. That also covers *Sell it*, which can open under *Preview*.
Moving *Resume* aside would have mended one pair of buttons, and a delay would have had to guess the user's setting for a double click.

The test is `suspendByADoubleClick`, in `TestTheConsoleChangesOnlyWhatWasMeant`. The cost: to acknowledge two alarms in the bar, one must pause between the clicks.
