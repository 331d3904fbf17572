package office

import (
	"referendum/internal/node/boards"
	"referendum/internal/node/extension"
	"referendum/internal/node/holder"
	"referendum/internal/node/municipal/keyring"
	"referendum/internal/node/municipal/notices"
	"referendum/internal/node/replica"
	"referendum/internal/node/returns"
	"referendum/internal/node/withdrawals"
)

// A guest is a state machine whose entries lie among those of the office's main one.
// Their first byte marks them.
type guest interface {
	replica.Machine
	// Offer takes an entry that another replica of the office wants in the log.
	Offer(entry []byte)
}

// machine gives each entry of the log to the state machine that it is for.
type machine struct {
	main       replica.Machine
	examine    replica.Examiner // of the main machine's entries; it may be nil
	amendments *amendmentLog
	holder     *holder.Holder
	extensions *extension.Ledger
	boards     *boards.Ledger
	returns    *returns.Registry
	withdrawn  *withdrawals.Ledger
	keyring    *keyring.Keyring // nil above the municipal level
	notices    *notices.Desk    // the same

	admit func(replica.Entry) (_ replica.Entry, allowed bool) // see [Node.admitted]
}

// guestOf returns nil for an entry or effect of the main machine.
func (m *machine) guestOf(data []byte) guest {
	switch {
	case len(data) == 0:
	case data[0] == amendmentsMark:
		return m.amendments
	case data[0] == holder.EntryMark || data[0] == holder.BatchMark:
		return m.holder
	case extension.Owns(data[0]):
		return m.extensions
	case data[0] == boards.EntryMark:
		return m.boards
	case data[0] == returns.EntryMark:
		return m.returns
	case data[0] == withdrawals.EntryMark:
		return m.withdrawn
	case m.keyring != nil && keyring.IsMark(data[0]):
		return m.keyring
	case m.notices != nil && data[0] == notices.EntryMark:
		return m.notices
	}
	return nil
}

func (m *machine) ownerOf(data []byte) replica.Machine {
	if g := m.guestOf(data); g != nil {
		return g
	}
	return m.main
}

// Examine implements replica.Examiner.
func (m *machine) Examine(e replica.Entry) (finding any, checks []func()) {
	m.amendments.examined = max(m.amendments.examined, e.Index)
	switch {
	case len(e.Data) > 0 && e.Data[0] == holder.BatchMark:
		return m.holder.Examine(e)
	case m.examine != nil:
		return m.examine(e)
	}
	return nil, nil
}

// Judge implements replica.Machine.
func (m *machine) Judge(e replica.Entry) []byte {
	if e.Index <= m.amendments.staleUntil {
		e.Finding = nil // its machine then makes the checks again
	}
	if g := m.guestOf(e.Data); g != nil {
		return g.Judge(e)
	}
	e, allowed := m.admit(e)
	if !allowed {
		return nil
	}
	return m.main.Judge(e)
}

// Apply implements replica.Machine. It goes by the effect, since a replay has no data.
func (m *machine) Apply(e replica.Entry, effect []byte) { m.ownerOf(effect).Apply(e, effect) }

// Changed implements replica.Machine.
func (m *machine) Changed(status replica.Status) {
	m.amendments.Changed(status)
	m.main.Changed(status)
	m.returns.Changed(status)
	m.boards.Changed(status)
	m.withdrawn.Changed(status)
	if !status.Retired { // what it knows of other offices may be out of date
		m.holder.Changed(status)
		m.extensions.Changed(status)
	}
	if m.keyring != nil {
		m.keyring.Changed(status)
		m.notices.Changed(status)
	}
}
