// Package check holds what the clients of a rehearsal sent and got back against
// the sealed logs and the totals. Each line that it returns is a broken promise.
package check

import (
	"fmt"
	"sync"

	"referendum/audit"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/shuffle"
	"referendum/sig"
)

// A promise begins each line, to say which one was broken.
type promise string

const (
	saved     promise = "a saved ballot is in the sealed log"
	counted   promise = "a spent entitlement is a counted ballot"
	once      promise = "one token for each voter, counted once"
	exact     promise = "a total is exact and never changes"
	waits     promise = "a total waits for every child"
	anonymous promise = "nothing links a token to its voter"
	fair      promise = "an honest voter is never blamed"
)

// A Place is one referendum at one office.
type Place struct{ Office, Referendum int }

// findings gathers the lines.
type findings struct {
	scenario *scenario.Scenario
	lines    []string
}

func (f *findings) add(broken promise, at Place, format string, args ...any) {
	f.lines = append(f.lines, fmt.Sprintf("%s: %s at %s: %s",
		broken, f.scenario.Referenda[at.Referendum].ID, f.scenario.Offices[at.Office].ID, fmt.Sprintf(format, args...)))
}

// Logs holds the sealed logs that an audit has read. It is safe for concurrent use
// until the audit ends.
type Logs struct {
	mu        sync.Mutex
	batches   map[Place]map[shuffle.RunID]*batch
	spent     map[Place]map[sig.PublicKey]shuffle.RunID // by credential, the run that gave it a token
	notServed map[Place]map[sig.PublicKey]bool          // by credential
}

type batch struct {
	members int
	ballots int
	choices map[sig.PublicKey]int // by token
}

// NewLogs returns empty Logs.
func NewLogs() *Logs {
	return &Logs{
		batches: map[Place]map[shuffle.RunID]*batch{}, spent: map[Place]map[sig.PublicKey]shuffle.RunID{},
		notServed: map[Place]map[sig.PublicKey]bool{},
	}
}

// Add adds a batch, or replaces it if the audit has had to read it again.
func (l *Logs) Add(b audit.Batch) {
	kept := &batch{members: len(b.Members), ballots: len(b.Ballots), choices: make(map[sig.PublicKey]int, len(b.Ballots))}
	for _, ballot := range b.Ballots {
		kept.choices[ballot.Token] = ballot.Choice
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	at := Place{b.Office, b.Referendum}
	if l.batches[at] == nil {
		l.batches[at], l.spent[at] = map[shuffle.RunID]*batch{}, map[sig.PublicKey]shuffle.RunID{}
	}
	l.batches[at][b.Run] = kept
	for _, member := range b.Members {
		l.spent[at][b.Roll.Key(member)] = b.Run
	}
}

// AddNotServed adds a voter whom a sealed log counts as not served.
func (l *Logs) AddNotServed(office, referendum int, credential sig.PublicKey) {
	l.mu.Lock()
	defer l.mu.Unlock()
	at := Place{office, referendum}
	if l.notServed[at] == nil {
		l.notServed[at] = map[sig.PublicKey]bool{}
	}
	l.notServed[at][credential] = true
}

// holds reports whether a log has the very ballot, choice included.
func (l *Logs) holds(office int, b Ballot) bool {
	batch := l.batches[Place{office, b.Referendum}][b.Run]
	if batch == nil {
		return false
	}
	choice, found := batch.choices[b.Token]
	return found && choice == b.Choice
}

// Unanimity counts a log's ballots, and those in batches that all chose alike.
func (l *Logs) Unanimity(at Place) (ballots, unanimous int) {
	for _, batch := range l.batches[at] {
		chosen := map[int]bool{}
		for _, choice := range batch.choices {
			chosen[choice] = true
		}
		if ballots += batch.ballots; len(chosen) == 1 {
			unanimous += batch.ballots
		}
	}
	return ballots, unanimous
}

// Batches checks the batches of one sealed log.
func Batches(s *scenario.Scenario, logs *Logs, at Place) []string {
	f := findings{scenario: s}
	for run, batch := range logs.batches[at] {
		if batch.members < s.Mixing.Floor {
			f.add(anonymous, at, "run %x has only %d members", run[:], batch.members)
		}
		if batch.ballots > len(batch.choices) || batch.ballots > batch.members {
			f.add(once, at, "run %x has %d ballots from %d tokens of %d members", run[:], batch.ballots, len(batch.choices), batch.members)
		}
	}
	return f.lines
}

// Unproven is the line for saved ballots whose inclusion could not be proven.
func Unproven(s *scenario.Scenario, at Place, why error) string {
	f := findings{scenario: s}
	f.add(saved, at, "no proof: %v", why)
	return f.lines[0]
}
