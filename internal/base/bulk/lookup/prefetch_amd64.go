package lookup

// prefetch asks memory for an entry, and does not wait.
//
//go:noescape
func prefetch(e *entry)
