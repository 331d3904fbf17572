// Package report puts together the report of a rehearsal from what each of its
// machines found. ../README.md defines the figures.
package report

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"time"

	"referendum/internal/lab/rehearsal/check"
	"referendum/internal/lab/rehearsal/figures"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/narrow"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/internal/lab/rehearsal/timeline"
)

const (
	// partialFormat names the format and its version, in the gzip header.
	partialFormat   = "referendum partial report 6"
	maxPartialBytes = 1 << 30
	// maxLines is the most violations, and the most problems, that one machine lists.
	maxLines = 1000
)

// A Partial is what one machine found. A rehearsal on one machine has just one.
type Partial struct {
	Scenario          scenario.Source
	Manifest          [32]byte
	Machine, Machines int

	Violations []string
	Problems   []string // reasons why the run did not end
	Notes      []string

	Tally *figures.Tally
	// Queues are those of the offices whose voters ran on several machines.
	Queues map[int]*figures.Queue

	Totals     map[check.Place]check.Total // of the offices that this machine audits
	Faults     []history.Fault             // likewise
	Recount    check.Recount
	Claims     []check.Claim
	TurnedAway []check.Place
	Troubled   []check.Place
	Seen       []history.Seal
	// Whole says that every voter of this machine was recorded and checked.
	Whole bool

	Replicas     []ReplicaCost
	Load         Load
	Timeline     timeline.Part
	Packets      []narrow.Traffic
	GeneratorCPU time.Duration
	Proofs       ProofWork
	Audit        AuditWork
}

// A ReplicaCost is what one replica took from the first enquiry to the total.
type ReplicaCost struct {
	Office, Replica int
	CPU             time.Duration
	PeakRSS         int64
}

// ProofWork is what one machine's auditors did.
type ProofWork struct {
	Distinct, Fetched int64
	// From is when they began. They had each distinct ballot's proof by
	// DistinctBy, and all by To.
	From, DistinctBy, To float64
}

// AuditWork is what one machine's share of the recount took.
type AuditWork struct {
	Ballots, Bytes int64
	CPU, Elapsed   time.Duration
}

// Shorten keeps the first of a great many lines, and says how many more there were.
func Shorten(lines []string) []string {
	if len(lines) <= maxLines {
		return lines
	}
	return append(lines[:maxLines:maxLines], fmt.Sprintf("and %d more", len(lines)-maxLines))
}

// Write writes the partial report in a compact form, for [ReadPartial].
func (p *Partial) Write(to io.Writer) error {
	packed := gzip.NewWriter(to)
	packed.Name = partialFormat
	return errors.Join(gob.NewEncoder(packed).Encode(p), packed.Close())
}

// ReadPartial reads what [Partial.Write] wrote.
func ReadPartial(from io.Reader) (*Partial, error) {
	packed, err := gzip.NewReader(from)
	if err != nil || packed.Name != partialFormat {
		return nil, errors.New("not a partial report of this version")
	}
	p, content := &Partial{Tally: figures.NewTally()}, io.LimitReader(packed, maxPartialBytes)
	if err := gob.NewDecoder(content).Decode(p); err != nil {
		return nil, fmt.Errorf("a damaged partial report: %w", err)
	}
	// The checksum comes last.
	if _, err := io.Copy(io.Discard, content); err != nil {
		return nil, fmt.Errorf("a damaged partial report: %w", err)
	}
	return p, nil
}
