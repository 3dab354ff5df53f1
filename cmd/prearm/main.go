// Command prearm is a fast frequency reserve controller.
package main

import (
	"os"

	"prearm/internal/cli"
)

func main() { os.Exit(cli.Main(os.Args[1:], os.Stdout, os.Stderr)) }
