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

// MayBeOfSize reports whether an entry of notices can be so many bytes long.
func MayBeOfSize(size int) bool {
	size -= len(encode(0, nil))
	one := len(record.AppendKeptOut(nil, record.KeptOut{}))
	return size > 0 && size <= perEntry*one && size%one == 0
}
