# A thousand machines

## The question

**Does `thousand` keep every promise when its homes are spread over 1,000 machines?** The most so far is 206, at 8a79618, before the nodes' design changed.

994 host processes on one machine [kept them](before-the-large-runs.md). But they share a clock, an address and a kernel, and none can lose power. So this takes five nodes and an observer of 4 cores, and 994 hosts of one.
