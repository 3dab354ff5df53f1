// Command prearm-agent runs one device of a fast frequency reserve, in a home.
package main

import (
	"os"

	"prearm/internal/agent/agentcli"
)

func main() { os.Exit(agentcli.Main(os.Args[1:], os.Stdout, os.Stderr)) }
