// Package api is the operator's HTTP API, which every node serves. The console
// and the command line use nothing else. docs/openapi.json describes it.
package api
