package notices

import "referendum/record"

// In returns the notices in an entry or an effect of an office's log, each with only the
// lanes that were then taking them. One of another package has none.
func In(data []byte) []record.KeptOut {
	taking, notices := decode(data)
	for i := range notices {
		notices[i].Lanes &= taking
	}
	return notices
}
