# The main job, and its number

**Today** the number that prearm is built to make small is the p99 of *the wait*: from a device's release until it knows that its report is saved and its fresh plan recorded.
[The benchmarks](../docs/benchmarks.md) have the present targets and results. The table below has the first targets that we set ourselves.

**Problem.** A device must act within a second, so it cannot be told to; it acts on a plan it already holds. That
makes the response the easy part. The hard part comes when frequency recovers: every device releases within a tenth of
a second, and each wants its report saved and a fresh plan, while the grid may dip again at any moment.

**The number** is p99 of the *wait*: from a device's release until it has been told both that its report is saved and
that its acknowledgement of a plan granted after the release is recorded. Jitter, back-off and resends all count.

| | devices | nodes of 4 cores | target | with a node killed at the peak |
|---|---|---|---|---|
| perfect network | 240,000 | 5 | 1 s | 2 s |
| home network (120 ms median, 900 ms p99, 1% loss) | 240,000 | 5 | 3 s | 4 s |
| growth, home network | 2,400,000 | 15 | 4 s | 5 s |

## Numbers that we did not choose

| | why not |
|---|---|
| Check-ins a second | A server can raise it by answering duplicates. With resends at 250 ms the transport spike did twice the work and its p99 went from 2.4 s to 5.8 s. |
| Time until the report is saved | It is half the job, and is given beside the wait. |
| Time until a plan is *sent* | A plan that is not acknowledged cannot be counted as capacity. |
| The mean | A fleet is short until its tail is back. |

A wait counts only from a run that broke no promise and kept every connected region at 97% of its share in power that
devices could truly deliver. Without that clause the fastest cluster would hand out empty plans.

## What follows from the definition

The wait is two round trips, and no protocol can make it one: the grant must answer a request made after the release,
and the acknowledgement must be heard to be recorded. Each round trip holds a commit on three disks, and the device
syncs its own disk before each. So the work is 480,000 requests, and our job is to make the cost of a request
that of its two packets: everything else is done once a batch.

[The benchmarks](../docs/benchmarks.md) have the results, and [the storm](storm.md) how they were reached.
