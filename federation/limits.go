package federation

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// The limits that every manifest keeps. Other packages size their own by them.
const (
	MaxManifestBytes = 32 << 20
	MaxOffices       = 20_000
	MaxDepth         = 32 // offices on the path from the top to a leaf, both included
	MaxReplicas      = 5  // an office has three or five
	MaxDoors         = 27 // that an office adds to those of its replicas
	MaxServers       = MaxReplicas + MaxDoors
	MaxOfficials     = 16
	OfficialsQuorum  = 2 // officials who must sign a declaration of failure
	MinRelays        = 3
	MaxRelays        = 32
	MaxPlaces        = 32      // that one office counts beside its own
	MaxRoll          = 1 << 25 // voters on one office's roll
	MaxClasses       = 16
	MaxCohorts       = (1 + MaxPlaces) * MaxClasses
	MaxPaperFloor    = 1000

	MaxReferenda    = 10_000
	MaxLanes        = 32 // referenda that one office takes part in
	MaxOptions      = 32
	MaxTranslations = 32 // of one referendum

	MinFloor = 20
	MaxBatch = 200
	MaxWait  = 24 * time.Hour // for patience, last call and overtime

	MaxIDBytes       = 32
	MaxNameBytes     = 200 // of the federation, an office or an option
	MaxQuestionBytes = 4000
	maxLanguageBytes = 35
)

// CheckID reports why an id cannot name an office or a referendum. The ids it
// accepts need no escaping in a URL, a file name, a CSV cell or signed text.
func CheckID(id string) error {
	if id == "" || len(id) > MaxIDBytes {
		return fmt.Errorf("the id %.40q must have 1 to %d characters", id, MaxIDBytes)
	}
	for i, c := range []byte(id) {
		if !isAlphanumeric(c) && (i == 0 || c != '-' && c != '_') {
			return fmt.Errorf("the id %q must start with a letter or digit, and hold only A-Z, a-z, 0-9, - and _", id)
		}
	}
	return nil
}

// CheckNumber reports why a text cannot be an official number, which is empty or spelt like an id.
func CheckNumber(number string) error {
	if number != "" && CheckID(number) != nil {
		return fmt.Errorf("the official number %.40q must have up to %d characters from A-Z, a-z, 0-9, - and _, and start with a letter or digit", number, MaxIDBytes)
	}
	return nil
}

// FoldID returns what is left of an id when case and punctuation are ignored.
// Ids must differ in that form, because voters type them as part of their
// credential, and some file systems ignore case.
func FoldID(id string) string {
	return strings.Map(func(c rune) rune {
		switch {
		case c == '-' || c == '_':
			return -1
		case 'a' <= c && c <= 'z':
			return c - 'a' + 'A'
		}
		return c
	}, id)
}

func isAlphanumeric(c byte) bool {
	return '0' <= c && c <= '9' || 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z'
}

// CheckText accepts one line of text, of at most limit bytes, that looks on a
// page or a terminal like what it is. Its errors call the text what.
func CheckText(what, text string, limit int) error {
	switch {
	case text == "":
		return fmt.Errorf("the %s is empty", what)
	case len(text) > limit:
		return fmt.Errorf("the %s is longer than %d bytes", what, limit)
	case !utf8.ValidString(text) || strings.ContainsFunc(text, misleads):
		return fmt.Errorf("the %s %q has a line break, a control character or broken UTF-8", what, text)
	case strings.TrimSpace(text) != text:
		return fmt.Errorf("the %s %q starts or ends with a space", what, text)
	}
	return nil
}

// misleads reports control characters, line separators, and the overrides
// that show text in another order than it is stored.
func misleads(c rune) bool {
	return unicode.IsControl(c) || '\u2028' <= c && c <= '\u202e' || c == utf8.RuneError
}

// CheckAddress reports why text is not a host and a port that can be put in a
// URL as they stand.
func CheckAddress(address string) error {
	colon := strings.LastIndexByte(address, ':')
	if colon < 0 || !validHost(address[:colon]) || !validPort(address[colon+1:]) {
		return fmt.Errorf("the address %.300q is not a host and port, such as vote.example.org:7100", address)
	}
	return nil
}

// checkWebAddress accepts nothing, or an HTTP or HTTPS address that needs no escaping in a page or a letter.
func checkWebAddress(what, address string) error {
	rest, found := strings.CutPrefix(address, "https://")
	if !found {
		rest, found = strings.CutPrefix(address, "http://")
	}
	unfit := func(c rune) bool {
		return c >= utf8.RuneSelf || !isAlphanumeric(byte(c)) && !strings.ContainsRune("-._~/:[]", c)
	}
	if address != "" && (!found || rest == "" || len(address) > MaxNameBytes || strings.ContainsFunc(rest, unfit)) {
		return fmt.Errorf("the address of the %s, %.300q, must be like https://vote.example.org/path, "+
			"with at most %d characters from A-Z, a-z, 0-9 and -._~/:[]", what, address, MaxNameBytes)
	}
	return nil
}

func validHost(host string) bool {
	if len(host) > 2 && host[0] == '[' && host[len(host)-1] == ']' {
		return len(host) <= 47 && strings.Trim(host[1:len(host)-1], "0123456789abcdefABCDEF:.") == ""
	}
	for _, c := range []byte(host) {
		if !isAlphanumeric(c) && c != '.' && c != '-' {
			return false
		}
	}
	return host != "" && len(host) <= 253
}

func validPort(port string) bool {
	_, err := strconv.ParseUint(port, 10, 16)
	return err == nil && port[0] != '0'
}

func (x Mixing) check(version int) error {
	switch {
	case x.Floor < MinFloor:
		return fmt.Errorf("the floor is %d: a batch of fewer than %d voters hides too little", x.Floor, MinFloor)
	case x.Batch < x.Floor || x.Batch > MaxBatch:
		return fmt.Errorf("the batch is %d, and must be from the floor (%d) to %d", x.Batch, x.Floor, MaxBatch)
	case x.Largest < x.leastLargest() || x.Largest > MaxBatch:
		return fmt.Errorf("the largest batch is %d, and with this batch and floor must be from %d to %d", x.Largest, x.leastLargest(), MaxBatch)
	case x.Patience < time.Millisecond || x.Patience > MaxWait || x.LastCall < time.Millisecond || x.LastCall > MaxWait:
		return errors.New("patience and last call must each be from 1 ms to 24 hours")
	case version >= overtimeVersion && (x.Overtime < time.Millisecond || x.Overtime > MaxWait):
		return errors.New("the overtime must be from 1 ms to 24 hours")
	}
	return nil
}
