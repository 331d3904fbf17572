package history

import (
	"cmp"
	"strconv"
	"strings"

	"referendum/protocol"
)

var refusalNames = map[protocol.Code]string{
	protocol.Unavailable: "unavailable",
	protocol.Overloaded:  "overloaded",
	protocol.Reserved:    "reserved",
	protocol.Backoff:     "backoff",
	protocol.TimedOut:    "timed_out",
	protocol.NotOpen:     "not_open",
	protocol.Malformed:   "malformed",
	protocol.NotOnRoll:   "not_on_roll",
	protocol.Superseded:  "superseded",
	protocol.Served:      "served",
	protocol.Closed:      "closed",
	protocol.Stranded:    "stranded",
	protocol.Blamed:      "blamed",
	protocol.NoRelay:     "no_relay",
	protocol.HardStop:    "hard_stop",
	protocol.Unheard:     "unheard",
	protocol.Cancelled:   "cancelled",
}

// RefusalName returns the Detail of a refusal's event.
func RefusalName(code protocol.Code) string {
	return cmp.Or(refusalNames[code], "code_"+strconv.Itoa(int(code)))
}

// Code returns the code of a refusal's event.
func (e *Event) Code() protocol.Code {
	for code, name := range refusalNames {
		if name == e.Detail {
			return code
		}
	}
	number, _ := strconv.ParseUint(strings.TrimPrefix(e.Detail, "code_"), 10, 8) // anything else is no code, which is 0
	return protocol.Code(number)
}

// IsRefusal reports whether an event is a refusal with the given code.
func (e *Event) IsRefusal(code protocol.Code) bool {
	return e.What == Refused && e.Detail == RefusalName(code)
}
