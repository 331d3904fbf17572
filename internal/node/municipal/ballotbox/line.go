package ballotbox

import (
	"time"

	"referendum/federation"
	"referendum/wire"
)

// LineEntry returns the entry with which a leader notes, after a lane's last call,
// who asked in time and is not served yet. It lists no more than the floor. If they
// are fewer, a leader that takes over knows that it need not wait for a line.
func LineEntry(lane int, closes time.Time, requests []federation.Request) []byte {
	return closingEntry(kindLine, lane, closes, requests)
}

func (b *Box) applyLine(r *wire.Reader) Event {
	lane, closes, requests := readClose(r)
	b.lines[lane] = &closing{lane, closes, requests}
	return Event{}
}

// Line returns what the log last noted of a lane's line. It reports false if it has
// no note for the closing time that is in force.
func (b *Box) Line(lane int) ([]federation.Request, bool) {
	if line := b.lines[lane]; line != nil && line.closes.UnixMilli() == b.Closes(lane).UnixMilli() {
		return line.requests, true
	}
	return nil, false
}
