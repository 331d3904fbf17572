//go:build !amd64 && !js

package lookup

func prefetch(*entry) {}
