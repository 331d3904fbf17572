// Package withdrawals gets a town's withdrawal into the log of each office above it, so that their readers and
// their seals have it even if the town is switched off before it has sealed. It runs in host turns.
package withdrawals

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/node/outbox"
	"referendum/internal/node/replica"
	"referendum/internal/node/uplink"
	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

// EntryMark begins a report, which is an entry and its effect. There follow
// the town as a u32, the lanes in which the withdrawal stands as a u64, and the order's text.
const EntryMark = 0xb2

// purposeReport labels a replica's signature of a report. That statement is a message of host.KindWithdrawal, which any server can pass on.
const purposeReport sig.Purpose = "withdrawal report"

// loggedMark is the whole answer to a report, once the applied log has it.
const loggedMark = 1

// longestPause is the most time between two copies of a report.
const longestPause = 4 * time.Second

// Config is what a Ledger needs.
type Config struct {
	Host   host.Host
	Line   *uplink.Line
	Signer *federation.Signer
	// Propose must take an entry that is under way for done.
	Propose func(entry []byte) error
}

// A Ledger is one replica's part, at a town or above.
type Ledger struct {
	Config
	m      *federation.Manifest
	office int
	ready  bool

	logged map[int]federation.Lanes                  // the applied state, by town
	said   map[federation.ReplicaID]federation.Lanes // by the replicas of towns that are not logged

	report   []byte                        // of this town, signed
	answered map[federation.ReplicaID]bool // to that
	outbox   outbox.Outbox
}

// New returns the state before the first entry.
func New(c Config) *Ledger {
	return &Ledger{
		Config: c, m: c.Signer.Manifest(), office: c.Signer.ID().Office,
		logged: map[int]federation.Lanes{}, said: map[federation.ReplicaID]federation.Lanes{}, answered: map[federation.ReplicaID]bool{},
	}
}

// Towns returns those at which a referendum is withdrawn, by ascending index.
func (l *Ledger) Towns(referendum int) (towns []int) {
	for town, lanes := range l.logged {
		if lanes&l.m.Offices[town].LanesOf(referendum) != 0 {
			towns = append(towns, town)
		}
	}
	slices.Sort(towns)
	return towns
}

// Beneath returns the ids of those towns.
func (l *Ledger) Beneath(referendum int) (ids []string) {
	for _, town := range l.Towns(referendum) {
		ids = append(ids, l.m.Offices[town].ID)
	}
	slices.Sort(ids)
	return ids
}

// Report tells the offices above of this town's withdrawal, until most replicas of each have answered. Only the first call counts.
func (l *Ledger) Report(order *record.Order, lanes federation.Lanes) {
	if l.report == nil {
		l.report = l.Signer.Statement(purposeReport, newReport(l.office, lanes, order)).Append(nil)
		l.outbox = outbox.Outbox{Host: l.Host, Line: l.Line, Longest: longestPause, Round: l.tell}
		l.outbox.Send()
	}
}

func newReport(town int, lanes federation.Lanes, order *record.Order) []byte {
	return append(wire.AppendU64(wire.AppendU32([]byte{EntryMark}, town), uint64(lanes)), order.Encode()...)
}

// tell is a round of the outbox.
func (l *Ledger) tell() (again bool) {
	untold := outbox.Missing(l.m, l.answered, l.m.Ancestors(l.office)...)
	for _, id := range untold {
		l.send(id, l.report)
	}
	return len(untold) > 0
}

func (l *Ledger) send(to federation.ReplicaID, message []byte) {
	if l.ready {
		l.Host.Send(to, host.KindWithdrawal, message)
	}
}

// mostSay reports whether a majority of a town's replicas have reported the same lanes.
func (l *Ledger) mostSay(town int, lanes federation.Lanes) bool {
	o, count := &l.m.Offices[town], 0
	for i := range o.Replicas {
		if l.said[federation.ReplicaID{Office: town, Replica: i}] == lanes {
			count++
		}
	}
	return count >= o.Majority()
}

// Peer takes a message of host.KindWithdrawal, and reports whether it is a true report that the log lacks.
func (l *Ledger) Peer(from federation.ReplicaID, message []byte) (isNews bool) {
	switch {
	case slices.Equal(message, []byte{loggedMark}):
		l.answered[from] = true
	case l.logged[from.Office] != 0:
		l.send(from, []byte{loggedMark})
	default:
		return l.Offer(message)
	}
	return false
}

// Offer is Peer for a signed report from anybody. An order does not show that a town has taken it, so most of its replicas must say so.
func (l *Ledger) Offer(message []byte) (isNews bool) {
	r := wire.NewReader(message)
	s := federation.ReadStatement(r)
	town, lanes, text := l.read(s.Body)
	if !l.ready || r.Done() != nil || lanes == 0 || town != s.Office || l.logged[town] != 0 || l.m.CheckSigned(purposeReport, s, nil) != nil {
		return false
	}
	for _, by := range s.Signatures {
		l.said[federation.ReplicaID{Office: town, Replica: by.Replica}] = lanes
	}
	if l.mostSay(town, lanes) && l.binds(text, town) {
		_ = l.Propose(slices.Clone(s.Body)) // the town repeats it
	}
	return true
}

// read returns no lanes unless a report is of a town beneath this office.
func (l *Ledger) read(report []byte) (town int, lanes federation.Lanes, order []byte) {
	r := wire.NewReader(report)
	r.Version(EntryMark)
	town, lanes, order = r.U32(), federation.Lanes(r.U64()), r.Rest()
	if m := l.m; r.Err() != nil || !m.HasOffice(town) || !m.Offices[town].Municipal() || town == l.office || !m.Covers(l.office, town) {
		return 0, 0, nil
	}
	return town, lanes, order
}

func (l *Ledger) binds(text []byte, town int) bool {
	order, err := record.OpenOrder(l.m, text)
	return err == nil && order.Withdraw != nil && l.m.Covers(order.Office, town)
}

// Judge implements replica.Machine.
func (l *Ledger) Judge(e replica.Entry) []byte {
	if town, lanes, order := l.read(e.Data); lanes == 0 || l.logged[town] != 0 || !l.binds(order, town) {
		return nil
	}
	return e.Data
}

// Apply implements replica.Machine.
func (l *Ledger) Apply(_ replica.Entry, effect []byte) {
	if town, lanes, _ := l.read(effect); lanes != 0 {
		l.logged[town] = lanes
		for i := range l.m.Offices[town].Replicas {
			l.send(federation.ReplicaID{Office: town, Replica: i}, []byte{loggedMark})
		}
	}
}

// Changed implements replica.Machine.
func (l *Ledger) Changed(status replica.Status) { l.ready = status.Ready }
