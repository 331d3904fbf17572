package extension

import (
	"referendum/federation"
	"referendum/record"
)

// EarlierOrderIn returns the extension of which a release up to 0.9.0 has logged an announcement in an entry or an effect, or nil.
func EarlierOrderIn(m *federation.Manifest, data []byte) *record.Order {
	if len(data) == 0 || data[0] != earlierMark {
		return nil
	}
	n, _ := record.OpenAnnouncement(m, data[1:]) // one that does not open has no effect
	return n.Order
}
