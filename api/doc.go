// Package api holds the types that the operator's API sends and receives as JSON.
// Package client makes the calls, and docs/openapi.json describes them.
package api
