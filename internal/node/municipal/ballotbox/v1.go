package ballotbox

import (
	"encoding/binary"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/replica"
	"referendum/merkle"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// This file reads the entries and effects of version 1, which releases up to 0.5.0
// stored. One entry issued a run's tokens, and later ones brought its ballots.

const (
	v1Run    = 1
	v1Bundle = 2
	v1Close  = 3
	v1Seated = 4 // an entry only: a run's seating, and then as v1Run
	v1Issue  = 5 // an entry only: a run's seating and its spare, and then as v1Run

	v1MaxBundle = 512
)

func isV1(entry []byte) bool { return len(entry) >= 2 && entry[0] == 1 }

// A claimV1 is what a leader proposed as the outcome of a run.
type claimV1 struct {
	run          shuffle.RunID
	kind         record.Kind
	hold         time.Duration
	spare, proof []byte
}

func parseClaimV1(entry []byte) (c claimV1, err error) {
	r := wire.NewReader(entry[2:])
	if entry[1] == v1Seated || entry[1] == v1Issue {
		r.Bytes(maxField)
	}
	if entry[1] == v1Issue {
		c.spare = r.Bytes(maxField)
	}
	r.Fill(c.run[:])
	c.kind, c.hold, c.proof = record.Kind(r.U8()), r.Duration(), r.Rest()
	return c, r.Done()
}

func (b *Box) judgeV1(e replica.Entry) []byte {
	if b.manifest.Version >= federation.MixVersion {
		return nil
	}
	switch r := wire.NewReader(e.Data[2:]); e.Data[1] {
	case v1Run, v1Seated, v1Issue:
		return b.judgeRunV1(e)
	case v1Bundle:
		return b.judgeBundleV1(r)
	case v1Close:
		if lane := r.U8(); r.Done() == nil && lane < len(b.lanes) && !b.closed.Has(lane) {
			return e.Data
		}
	}
	return nil
}

func (b *Box) judgeBundleV1(r *wire.Reader) []byte {
	r.Take(1 + 8) // the replica that handed out the receipts, and its number for the bundle
	casts := wire.ReadList(r, v1MaxBundle, func(r *wire.Reader) record.Ballot { return record.ReadCast(r).Ballot })
	if r.Done() != nil {
		return nil
	}
	effect := []byte{1, v1Bundle}
	for _, c := range b.wellSigned(casts) {
		if lane, _ := b.lane(c.Referendum); !b.closed.Has(lane) && b.lanes[lane].CheckPlain(&c) {
			effect = c.Append(effect)
		}
	}
	return effect
}

// judgeRunV1 gives a run its next outcome. A claim that does not hold voids it.
func (b *Box) judgeRunV1(e replica.Entry) []byte {
	c, err := parseClaimV1(e.Data)
	run := b.runs[c.run]
	inTurn := run == nil && c.kind != record.Verdict || run != nil && run.Stage == blamed && c.kind == record.Verdict
	if err != nil || c.run.Term() != e.Term || !inTurn {
		return nil
	}
	outcome := &record.Outcome{Run: c.run, Kind: record.Void}
	var transcript merkle.Hash
	var voters []int
	switch c.kind {
	case record.Blame:
		outcome.Kind = record.Blame
	case record.Verdict:
		if verdict := b.checkVerdict(c.run, c.proof); verdict != nil {
			outcome = verdict
		}
	case record.Issued:
		if result, ok := b.checkIssueV1(&c); ok {
			outcome = &record.Outcome{
				Run: c.run, Kind: record.Issued, Hold: c.hold, Members: result.Members, Lanes: result.Lanes, Polynomials: result.Polynomials,
			}
			transcript, voters = record.HashTranscript(c.proof), result.Voters[0]
		}
	case record.Void:
	}
	return wire.AppendList(append(wire.AppendBytes([]byte{1, v1Run}, outcome.Encode()), transcript[:]...), voters, wire.AppendU32)
}

func (b *Box) checkIssueV1(c *claimV1) (shuffle.Result, bool) {
	result, err := shuffle.CheckTranscript(b.manifest, b.office, b.roll, c.proof)
	if err != nil || result.Run != c.run || len(result.Voters) == 0 || !b.hasSpareV1(c, result.Members) {
		return result, false
	}
	lanes := b.own().LanesOf(result.Lanes...)
	return result, lanes&b.closed == 0 && !slices.ContainsFunc(result.Voters[0], func(voter int) bool { return b.spent[voter]&lanes != 0 })
}

// hasSpareV1 reports whether the relay that the run's id picks signed its spare.
// Under the first manifest, a run needed none.
func (b *Box) hasSpareV1(c *claimV1, members shuffle.Positions) bool {
	if b.manifest.Version == federation.FirstVersion {
		return true
	}
	relays, end := b.own().Relays, len(c.spare)-len(sig.Signature{})
	relay := b.manifest.Replica(relays[binary.BigEndian.Uint64(c.run[24:])%uint64(len(relays))])
	return end >= 0 && relay.Key.Verify(sig.Hash(b.manifest.Hash, "spare", c.run[:], members.Append(nil), c.spare[:end]), sig.Signature(c.spare[end:]))
}

func (b *Box) applyV1(index uint64, effect []byte) (event Event) {
	r := wire.NewReader(effect[2:])
	switch effect[1] {
	case v1Run:
		b.applyRunV1(index, r)
	case v1Bundle:
		b.addPlain(r)
	case v1Close:
		lane := r.U8()
		b.closed |= federation.Lane(lane)
		event.Closed, event.Complete = b.lanes[lane], b.complete(lane)
	}
	mustRead(r)
	return event
}

func (b *Box) applyRunV1(index uint64, r *wire.Reader) {
	outcome, err := record.ParseOutcome(r.Bytes(maxField))
	if err != nil {
		r.Fail("%v", err)
	}
	var transcript merkle.Hash
	r.Fill(transcript[:])
	voters := wire.ReadList(r, federation.MaxBatch, (*wire.Reader).U32)
	switch outcome.Kind {
	case record.Void:
		b.void(outcome.Run)
	case record.Blame:
		b.runs[outcome.Run] = &Run{Stage: blamed}
	case record.Verdict:
		b.addVerdict(index, outcome)
	case record.Issued:
		b.noteIssued(index, record.Bundle{Run: outcome.Run, Lanes: b.own().LanesOf(outcome.Lanes...)})
		for i, referendum := range outcome.Lanes {
			lane, _ := b.lane(referendum)
			for _, voter := range voters {
				b.spendInLastRun(voter, lane)
			}
			b.lanes[lane].Issue(record.Batch{Run: outcome.Run, Transcript: transcript, Polynomial: outcome.Polynomials[i]})
		}
	}
}
