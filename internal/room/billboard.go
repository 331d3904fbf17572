// Package room is the waiting room: the rule by which a leader calls turns, and the billboard on which its office publishes them.
// "The waiting room" in docs/protocol.md has the rules, and journal/waiting-room.md the reasons.
package room

import (
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"referendum/federation"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/wire"
)

const (
	// FileName is that of the billboard's file, beside the voting page.
	FileName = "turns"
	// LeastLastCall is the shortest with which a plan gets a waiting room. No server sees a voter who awaits her turn, so nothing
	// would show that a lying leader had held her past the close. With this much she leaves the room in time by her own clock.
	LeastLastCall = 4 * timing.LongWait
	// maxSheet is room for one signed sheet.
	maxSheet = 1 << 10
	// pinnedFor is how long the billboard keeps a sheet that no newer one follows.
	pinnedFor = 20 * time.Second
)

// A Billboard serves one file, with the latest sheet of each office that is full. It takes those by POST.
// It has no key and keeps nothing for a voter, and a request does not show the voter's town.
type Billboard struct {
	Manifest *federation.Manifest

	mu     sync.Mutex
	sheets map[int]pinned // by office
	file   []byte
	made   time.Time // the file; zero if a sheet has come since
}

type pinned struct {
	at, came time.Time
	signed   []byte
}

func (b *Billboard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodPost {
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set("Cache-Control", "max-age=1")
		w.Header().Set("Access-Control-Allow-Origin", "*") // for a copy of the page at another address
		_, _ = w.Write(b.File(time.Now()))                 // the client may have gone
		return
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxSheet))
	if err != nil || !b.Pin(body, time.Now()) {
		http.Error(w, "that is no sheet of this vote's", http.StatusBadRequest)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

// Pin takes a signed sheet, and reports whether it is a true one.
func (b *Billboard) Pin(encoded []byte, now time.Time) bool {
	r := wire.NewReader(encoded)
	office := federation.ReadStatement(r).Office
	if r.Done() != nil {
		return false
	}
	sheet := protocol.FindSheet(b.Manifest.InForce(), office, encoded, nil)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.sheets == nil {
		b.sheets = map[int]pinned{}
	}
	if sheet.At.After(b.sheets[office].at) { // anybody can post an old one again
		b.sheets[office], b.made = pinned{sheet.At, now, encoded}, time.Time{}
	}
	return !sheet.At.IsZero()
}

// File returns the sheets, in the order of their offices. Nobody may change it.
func (b *Billboard) File(now time.Time) []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	if now.Sub(b.made) < time.Second {
		return b.file
	}
	b.file, b.made = nil, now
	for _, office := range slices.Sorted(maps.Keys(b.sheets)) {
		if p := b.sheets[office]; now.Sub(p.came) < pinnedFor {
			b.file = append(b.file, p.signed...)
		}
	}
	return b.file
}
