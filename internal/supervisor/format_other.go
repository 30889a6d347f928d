//go:build !linux

package supervisor

// findFormatHandler cannot list the binary formats of this system.
func findFormatHandler(string, []byte) handlerMatch { return handlerUnknown }

func checkNoWriter(string) error { return nil }
