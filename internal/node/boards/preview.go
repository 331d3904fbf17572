package boards

import (
	"bytes"

	"referendum/federation"
)

// A replica that waits for its keepers applies no entries. It replays only its saved effects, and a power cut can take those.
// But it must know who may sign the order that ends its wait. So it also looks at the replacements in its log, which is synced.

// Preview takes an entry that has come into the log, and may not have counted yet. It checks that as [Ledger.Judge] would.
func (l *Ledger) Preview(entry []byte) {
	if kind, _ := split(entry); kind == 0 || l.hasCaughtUp() {
		return
	}
	if l.previewed == nil {
		l.previewed = New(l.Config)
	}
	if board, isNews := l.previewed.news(bytes.Clone(entry)); isNews {
		l.previewed.boards[board.Office] = &known{LoggedBoard: board}
	}
}

// latest is [Ledger.Of], except that a replica which has not caught up goes by all of its log.
func (l *Ledger) latest(office int) *federation.Board {
	applied := l.Of(office)
	if l.previewed != nil && !l.hasCaughtUp() && l.previewed.Of(office).Supersedes(applied) {
		return l.previewed.Of(office)
	}
	return applied
}
