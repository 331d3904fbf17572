package ballotbox

import "time"

// Due returns the time before which no replica may store an entry: for a close or a lapse, the closing
// time that it names. A close changes nothing unless that is the time in force.
func Due(entry []byte) time.Time {
	switch kind, _, r := split(entry); kind {
	case kindSecondedClose:
		readSeconds(r)
		fallthrough
	case kindClose:
		r.U8()
		return time.UnixMilli(int64(r.U64()))
	case kindLapse:
		return readLapse(r)
	}
	return time.Time{}
}
