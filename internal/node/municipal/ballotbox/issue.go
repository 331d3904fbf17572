package ballotbox

import (
	"slices"
	"sync/atomic"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/internal/node/replica"
	"referendum/merkle"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// IssueEntry returns the entry that spends a run's entitlements, issues its tokens and
// saves its ballots. It has each envelope's cipher, so that the other replicas need no
// key agreement. It is costly, and may run outside any turn.
func (b *Box) IssueEntry(mixed *shuffle.Issue) []byte {
	x := &issue{transcript: mixed.Transcript, envelopes: mixed.Envelopes}
	for _, envelopes := range x.envelopes {
		x.ciphers = append(x.ciphers, b.gateway.CiphersOf(envelopes))
	}
	return x.entry(mixed.Run, b.own().LanesOf(mixed.Lanes...))
}

func (x *issue) entry(run shuffle.RunID, lanes federation.Lanes) []byte {
	size := len(x.transcript)
	for _, envelopes := range x.envelopes {
		size += 2 + len(envelopes)*(len(envelopes[0])+len(sig.Cipher{}))
	}
	entry := wire.AppendU32(wire.AppendBytes(head(kindIssue, run, size), x.transcript), int(lanes))
	for lane, envelopes := range x.envelopes {
		entry = wire.AppendU16(entry, len(envelopes))
		for i, cipher := range x.ciphers[lane] {
			entry = append(append(entry, envelopes[i]...), cipher[:]...)
		}
	}
	return entry
}

// Trust spares the leader from checking a transcript and envelopes that it has just
// checked. Only that leader writes entries of the run's term, so the entry that Judge
// meets is this one. The ballots' proofs are still to be checked.
func (b *Box) Trust(result *shuffle.Result) {
	b.trusted[result.Run] = &finding{issue: &issue{result: result}}
}

// An issue is an entry of IssueEntry, taken apart.
type issue struct {
	transcript []byte
	referenda  []int
	envelopes  [][]shuffle.Envelope // for each of those
	ciphers    [][]sig.Cipher
	spans      []span // where those two lie in the entry

	// Each of these is filled by a check of its own.
	result  *shuffle.Result // nil unless the transcript is true, and the envelopes are its members'
	hash    merkle.Hash     // of the transcript
	ballots []record.Checked

	// The check that ends last finds out whether every token's tag is a root, which spares the turn most of its work.
	unchecked atomic.Int32
	allIssued bool
}

// questionIssue returns an issue and its checks, which may run side by side. The result
// is nil, unless this replica has checked the transcript as leader.
func (b *Box) questionIssue(r *wire.Reader, result *shuffle.Result) (*issue, []func()) {
	x := b.readIssue(r)
	if r.Done() != nil {
		return nil, nil
	}
	x.result, x.ballots = result, make([]record.Checked, len(x.referenda))
	checks := []func(){func() { b.checkTranscript(x) }}
	for i, referendum := range x.referenda {
		key := b.keys.Key(referendum)
		checks = append(checks, func() { x.ballots[i] = record.CheckBallots(key, b.open(referendum, x.envelopes[i], x.ciphers[i])) })
	}
	x.unchecked.Store(int32(len(checks)))
	for i, check := range checks {
		checks[i] = func() {
			if check(); x.unchecked.Add(-1) == 0 {
				b.foresee(x)
			}
		}
	}
	return x, checks
}

// readIssue reads what follows an entry's head.
func (b *Box) readIssue(r *wire.Reader) *issue {
	entrySize := headSize + r.Len()
	x := &issue{transcript: r.Bytes(maxField), referenda: b.own().ReferendaOf(federation.Lanes(r.U32()))}
	for _, referendum := range x.referenda {
		left := r.Len()
		envelopes, ciphers := b.readEnvelopes(r, referendum)
		x.envelopes, x.ciphers = append(x.envelopes, envelopes), append(x.ciphers, ciphers)
		x.spans = append(x.spans, span{entrySize - left, left - r.Len()})
	}
	return x
}

func (b *Box) readEnvelopes(r *wire.Reader, referendum int) ([]shuffle.Envelope, []sig.Cipher) {
	count := r.U16()
	if count > federation.MaxBatch {
		r.Fail("%d envelopes in one lane", count)
		return nil, nil
	}
	envelopes, ciphers := make([]shuffle.Envelope, count), make([]sig.Cipher, count)
	for i := range count {
		envelopes[i], ciphers[i] = r.Take(shuffle.EnvelopeSize(b.manifest, referendum)), readCipher(r)
	}
	return envelopes, ciphers
}

func (b *Box) foresee(x *issue) {
	if x.result == nil {
		return
	}
	for i, referendum := range x.referenda {
		ballots := x.ballots[i].Ballots(x.result.Run, referendum)
		if slices.ContainsFunc(ballots, func(ballot record.Ballot) bool { return !b.issuedIn(x, i, ballot.Token) }) {
			return
		}
	}
	x.allIssued = true
}

// issuedIn reports whether a token is one of those in the i-th referendum of an issue.
func (b *Box) issuedIn(x *issue, i int, token sig.PublicKey) bool {
	referendum := x.referenda[i]
	return x.allIssued || x.result.Polynomials[i].IsRoot(shuffle.TagIn(b.manifest, b.office, referendum, token))
}

func (b *Box) checkTranscript(x *issue) {
	if x.hash = record.HashTranscript(x.transcript); x.result != nil {
		return
	}
	result, err := shuffle.CheckTranscript(b.manifest, b.office, b.roll, x.transcript)
	if err == nil && slices.Equal(result.Lanes, x.referenda) && result.Holds(b.manifest, x.envelopes) {
		x.result = &result
	}
}

// open returns the ballots in some envelopes. A leader cannot leave one out: where the
// cipher that it gives does not open an envelope, this replica works out the right one.
func (b *Box) open(referendum int, envelopes []shuffle.Envelope, ciphers []sig.Cipher) []elgamal.Ballot {
	ballots := make([]elgamal.Ballot, 0, len(envelopes))
	for i, envelope := range envelopes {
		ballot, ok := record.OpenEnvelope(b.manifest, b.office, referendum, envelope, ciphers[i])
		if !ok {
			ballot, ok = record.OpenEnvelope(b.manifest, b.office, referendum, envelope, b.gateway.CipherOf(envelope))
		}
		if ok {
			ballots = append(ballots, ballot)
		}
	}
	return ballots
}

// maySpend reports whether a run's lanes are open and have their floors, and its members still entitled in them.
func (b *Box) maySpend(result *shuffle.Result) bool {
	for i, referendum := range result.Lanes {
		lane, _ := b.lane(referendum)
		if (b.closed | b.BelowFloor()).Has(lane) || slices.ContainsFunc(result.Voters[i], func(voter int) bool { return !b.EntitledIn(voter).Has(lane) || b.spent[voter].Has(lane) }) {
			return false
		}
	}
	return true
}

// judgeIssue voids a run whose entry is false or comes too late.
func (b *Box) judgeIssue(kind int, term uint64, run shuffle.RunID, x *issue) []byte {
	if b.runs[run] != nil || run.Term() != term {
		return nil
	}
	if x == nil || x.result == nil || x.result.Run != run || x.result.KeySet != b.keys.Hash() || !b.maySpend(x.result) {
		return head(kindVoid, run, 0)
	}
	intakes, size := make([]record.Intake, len(x.referenda)), 0
	var repeats []record.Covered
	for i, referendum := range x.referenda {
		lane, _ := b.lane(referendum)
		issued := func(token sig.PublicKey) bool { return b.issuedIn(x, i, token) }
		intakes[i] = b.lanes[lane].Admit(issued, x.ballots[i])
		if kind == kindIssueV3 {
			repeats = append(repeats, b.lanes[lane].StoredRepeats(issued, x.ballots[i])...)
		} else {
			repeats = append(repeats, b.lanes[lane].Repeats(x.result.Polynomials[i], &intakes[i])...)
		}
		const bytesPerLane, bytesPerVoter = 512, 84
		size += bytesPerLane + len(x.result.Voters[i])*bytesPerVoter
	}
	bundle := record.BundleOf(run, b.own().LanesOf(x.referenda...), x.result.Members, repeats)
	effect := bundle.Append(wire.AppendBool(head(effectIssued, run, size), kind == kindIssue))
	for i, referendum := range x.referenda {
		lane, _ := b.lane(referendum)
		inventory := b.lanes[lane].Inventory(record.Batch{Run: run, Transcript: x.hash, Polynomial: x.result.Polynomials[i]}, intakes[i])
		effect = x.spans[i].append(inventory.Append(wire.AppendList(effect, x.result.Voters[i], wire.AppendU32)))
	}
	return effect
}

func (b *Box) applyIssued(e replica.Entry, r *wire.Reader) {
	b.upgraded = r.Bool()
	for lane := range b.beginIssue(e.Index, r).Lanes.All() {
		b.spend(lane, r)
		inventory := record.ReadInventory(r)
		b.lanes[lane].SaveInventory(inventory, b.fetchIssued(storedOf(e), lane, readSpan(r)))
	}
}

// applyIssuedV4 reads the effect that releases 0.7.0 and 0.8.0 saved, which has the ballots themselves.
func (b *Box) applyIssuedV4(e replica.Entry, r *wire.Reader) {
	bundle := b.beginIssue(e.Index, r)
	batch := record.Batch{Run: bundle.Run}
	r.Fill(batch.Transcript[:])
	for lane := range bundle.Lanes.All() {
		batch.Polynomial = shuffle.ReadPolynomial(r)
		b.spend(lane, r)
		b.lanes[lane].SaveInventory(b.lanes[lane].Inventory(batch, record.ReadIntake(r)), b.fetchIssued(storedOf(e), lane, span{}))
	}
}

// beginIssue reads a run's bundle, which may lack the leaves of its own batches, and notes the run as issued.
func (b *Box) beginIssue(index uint64, r *wire.Reader) *record.Bundle {
	return b.noteIssued(index, record.ReadBundle(r))
}

func (b *Box) noteIssued(index uint64, bundle record.Bundle) *record.Bundle {
	run := &Run{Stage: Issued, bundle: bundle, index: index}
	b.runs[run.bundle.Run], b.issues, b.issued = run, append(b.issues, run), b.issued+1
	return &run.bundle
}

// spend reads the voters to whom the last run has given a token in a lane.
func (b *Box) spend(lane int, r *wire.Reader) {
	for range r.Count(federation.MaxBatch) {
		b.spendInLastRun(r.U32(), lane)
	}
}

func (b *Box) spendInLastRun(voter, lane int) {
	if b.spentIn[lane] == nil {
		b.spentIn[lane] = make([]uint32, len(b.spent))
	}
	b.spent[voter] |= federation.Lane(lane)
	b.spentIn[lane][voter] = uint32(len(b.issues))
}

// SpentIn returns the run that gave a voter its token in a lane, if one has.
func (b *Box) SpentIn(voter, lane int) (shuffle.RunID, bool) {
	if b.spentIn[lane] == nil || b.spentIn[lane][voter] == 0 {
		return shuffle.RunID{}, false
	}
	return b.issues[b.spentIn[lane][voter]-1].bundle.Run, true
}

// Replacements returns what a relay must be shown for those of some credentials that are of the reserve.
func (b *Box) Replacements(credentials []sig.PublicKey) map[sig.PublicKey]federation.Replacement {
	return b.orders.Replacements(credentials)
}
