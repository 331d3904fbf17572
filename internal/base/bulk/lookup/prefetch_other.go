//go:build !amd64

package lookup

func prefetch(*entry) {}
