// Package virtual plays scenarios against the shipped nodes and devices in
// virtual time, inside testing/synctest, and has package check judge them. It
// is all tests; docs/testing.md says how to run more of them.
package virtual
