//go:build !amd64

package bulk

func emulating(func()) {}
