# Two breaches and three missed forgeries

[The run at efc37eed](README.md) broke lines 12 and 14, and `doctor` missed three forgeries. At first both breaches looked like the check's own. That guess was half wrong.

## Line 12: the check was wrong

"A change lasts one lease. After that lease, valid plans fit the new contract." The promise does not say when a change begins. In `amend`:

| time | what happened |
|---|---|
| 118.61 s | the operator began to ask for droop |
| by 119.42 s | nodes showed it as proposed |
| 119.83 s | the API confirmed it |
| 120.44 s | the south was cut off, so its homes kept their plans to the end |
| 130.61 s | a lease after the request, 237 kW of static plans were valid |
| 131.11 to 131.21 s | the last of them ended, 0.6 s short of a lease after the confirmation |

| count the lease from | for | against |
|---|---|---|
| the request, as the second checker did | the strictest | No system can keep it. A home can be granted a whole lease while the request is still on its way. A request can also be refused, and then nothing has changed |
| the confirmation | the operator can see it, and the change has surely been made | a cluster could gain any time by answering late |
| **the confirmation, but at most a second after the request** | a slow answer gains little | a change that an election delays, followed by a cut, can still raise an alarm |

We chose the third. It was not fitted to this run: line 15's rule and `prearm sim check` had it before, the latter for a change of product. That checker also judges line 12, and still counts a change of shares alone from the request.
A block gains nothing, since it is known beforehand.

The new rule does pass up to a second that the old one failed. Seven forgeries pin its edges to 50 ms: five must fail, and two must pass. The recorded `amend` holds under it.

## Line 14: the system was wrong

The east had sold 800 kW of static, and 400 kW of droop was proposed. The API's document says that `share_w` is then the lesser of the two. Eleven answers gave 400 kW.
One gave 0, with 1.8 MW for the fleet, and a warning about "a proposed contract, of 1.800 MW". The contracts were of 2.6 and 2.2 MW.

We had guessed that the lesser of two products is nothing. Those eleven answers refute that. The audit log shows that the first proposal had just been given up, and the same one made again.
By reading, the region was then turning back to static, and so could be *ordered* no droop yet. That order was shown as the contract.

The fallbacks themselves, at 76.8 kW, were under a fifth of either share. But the answer said otherwise, and an operator has only the answer. So the rule stays.
It had caught this by luck, through the fallbacks. Line 140 judges `share_w` itself.

## The forgeries

Each miss showed a gap in a rule, as well as a forgery that was aimed badly.

| forgery | why it passed | the rule | the forgery |
|---|---|---|---|
| 44: the audit log is one entry behind | The five last reads overlapped, so none had to show what another did. The entry was a resumption's, and the check looked for no resumption in the log | looks for resumptions too, for lines 44, 45, 47 and 89 | shortens a log only after another read has shown its last entry. Another puts a resumption under a wrong name |
| 123: a month has more energy than its statements; more is payable than was held | Each changed the first such figure in the answer, which is a region's total. The rule read only the hours, so **a month's totals were not judged at all** | each total must be the sum of its hours, and empty if one is | five: two change a total, two change hours and totals alike, and one empties an hour |

The three records that were kept from that run hold under both stricter rules. `doctor` catches all 55 forgeries of `disks`.
