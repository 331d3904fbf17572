package ballotbox

import "time"

// Due returns the time before which no replica may store an entry: for a close, the closing time
// that it names. It changes nothing unless that is the time in force.
func Due(entry []byte) time.Time {
	if kind, _, r := split(entry); kind == kindClose {
		r.U8()
		return time.UnixMilli(int64(r.U64()))
	}
	return time.Time{}
}
