//go:build !linux

package cli

// keepPiped does nothing here, where no bridge is shipped.
func keepPiped(string, *string) error { return nil }
