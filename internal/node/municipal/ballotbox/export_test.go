package ballotbox

import (
	"time"

	"referendum/federation"
)

// CloseEntry returns the entry of a punctual close.
func CloseEntry(lane int, closes time.Time, requests []federation.Request) []byte {
	return (&Close{Lane: lane, Closes: closes, At: closes, Requests: requests}).Entry()
}
