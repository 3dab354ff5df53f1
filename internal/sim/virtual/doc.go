// Package virtual plays scenarios against the shipped nodes and devices in
// virtual time, inside testing/synctest, and has package check judge them. It
// also has the [Bench], on which other packages' tests start whole nodes.
// TESTING.md says how to run more scenarios.
package virtual
