// Package audit tests real node processes, under load, against every promise: those to devices, which
// package check judges, and those to operators.
//
// It runs in real time and mounts file systems, so it is behind the build tag
// audit and needs root on Linux. Run it with scripts/audit. Each run draws a new
// seed; PREARM_SEED repeats one, and PREARM_KEEP names a folder for the records.
package audit
