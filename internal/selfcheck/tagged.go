//go:build selfcheck

package selfcheck

func init() { on = true }
