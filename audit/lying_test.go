package audit_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"referendum/audit"
	"referendum/elgamal"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/merkle"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle"
	"referendum/wire"
)

// A forgery is the town's log of the local referendum, before all its replicas
// agree to sign it whatever it holds.
type forgery struct {
	entries     []record.Entry
	transcripts [][]byte
	// These change what honestly follows from the entries.
	closing func(*record.Closing)
	opening func(*record.Opening)
	seal    func(*record.Seal)
}

func (f *forgery) add(r run) {
	ballots := r.ballots(local)
	f.entries = append(f.entries, record.Entry{Batch: new(r.batch(local))})
	slices.SortFunc(ballots, func(a, b record.Ballot) int { return record.CompareBallots(&a, &b) })
	for _, ballot := range ballots {
		f.entries = append(f.entries, record.Entry{Ballot: ballot})
	}
	f.transcripts = append(f.transcripts, r.transcript)
}

// publish writes the forgery over the log in an archive. It must fit one tile.
func (f *forgery) publish(n *publictest.Network, archive files) {
	seal := record.Seal{Referendum: local, Office: town, Size: uint64(len(f.entries)), Electorate: n.Manifest.Offices[town].Electorate}
	seal.Counts = make([]uint64, 3)
	var leaves []merkle.Hash
	var bundle, tile []byte
	var ballots, lodged []elgamal.Ballot
	for _, e := range f.entries {
		encoded := e.Ballot.Append(nil)
		switch _, _, pooled := record.PoolOf(e.Ballot.Run); {
		case e.Request != nil:
			encoded = record.RequestEntry(e.Request, e.Held)
			if seal.NotServed++; e.Held {
				seal.Dropped++
			}
		case e.Order != nil:
			encoded = record.OrderEntry(must.Get(record.OpenOrder(n.Manifest, e.Order)))
		case e.Batch != nil:
			encoded = e.Batch.Append(nil)
			seal.Tokens, seal.Spoilt = seal.Tokens+uint64(e.Batch.Members()), seal.Spoilt+uint64(e.Batch.Lodgements)
			for _, transcript := range f.transcripts {
				if record.HashTranscript(transcript) == e.Batch.Transcript {
					archive["offices/TOWN/transcripts/"+e.Batch.Run.String()] = transcript
				}
			}
		case pooled:
			lodged = append(lodged, elgamal.Ballot(e.Ballot.Encrypted))
		case uint64(len(ballots)) < seal.Tokens:
			ballots = append(ballots, elgamal.Ballot(e.Ballot.Encrypted))
		}
		leaf := merkle.LeafHash(encoded)
		leaves, tile = append(leaves, leaf), append(tile, leaf[:]...)
		bundle = append(wire.AppendU16(bundle, len(encoded)), encoded...)
	}
	seal.Root = merkle.New(leaves).Root()
	const dir = "offices/TOWN/referenda/local/"
	key := recordtest.Key(n.Federation, town, local)
	sum, bad := key.Verify(ballots)
	lodgedSum, spoilt := key.Lodged().Verify(lodged)
	seal.Lodged = uint64(len(lodged) - len(spoilt))
	seal.Spoilt -= seal.Lodged
	if saved := uint64(len(ballots)-len(bad)) + seal.Lodged; saved > 0 {
		closing := record.Closing{Office: town, Referendum: local, Size: seal.Size, Root: seal.Root, Saved: saved, Sum: must.Get(elgamal.Add(sum, lodgedSum))}
		change(f.closing, &closing)
		opening := recordtest.Opening(n.Federation, closing)
		change(f.opening, opening)
		seal, archive[dir+"opening"] = *opening.Count(&seal), opening.Encode()
	}
	seal.CountDropped(n.Manifest, seal.Dropped, 0)
	change(f.seal, &seal)
	archive[dir+"seal"] = n.Majority(town, record.PurposeSeal, seal.Text(n.Manifest)).Append(nil)
	archive[dir+"checkpoint"] = n.Checkpoint(&seal)
	archive[fmt.Sprint(dir, "tile/0/000.p/", len(leaves))] = tile
	archive[fmt.Sprint(dir, "tile/entries/000.p/", len(leaves))] = bundle
}

func change[T any](how func(*T), what *T) {
	if how != nil {
		how(what)
	}
}

// resign returns another ballot of the token at an entry.
func (f *forgery) resign(r run, entry int, key *elgamal.Key, referendum, choice int) record.Entry {
	for _, seat := range r.Seats {
		if len(seat.Secrets) > 0 && seat.Ballots[local].Token == f.entries[entry].Ballot.Token {
			return record.Entry{Ballot: record.Encrypt(key, r.Result.Run, referendum, seat.Secrets[local], choice)}
		}
	}
	panic("no such token")
}

// changeChoice swaps two options in the ciphertext at an entry.
func (f *forgery) changeChoice(entry int) {
	b := &f.entries[entry].Ballot
	b.Encrypted = b.Encrypted[:32] + b.Encrypted[64:96] + b.Encrypted[32:64] + b.Encrypted[96:]
}

// Each forgery starts from an honest log: the batch, then 19 ballots of 20 tokens.
func TestAnOfficeThatSignsALieIsCaught(t *testing.T) {
	fed := testFederation()
	first, key := play(fed, town, 0, 22, 1), recordtest.Key(fed, town, local)
	n := voteOf(t, fed, first)
	honest := load(t, download(t, n.Client()))
	m, stuffed := n.Manifest, record.Entry{Ballot: recordtest.Ballot(fed, town, first.Result.Run, local, 0, 0)}
	inOrder := func(runs ...run) []run {
		return slices.SortedFunc(slices.Values(runs), func(a, b run) int { return record.CompareRuns(a.Result.Run, b.Result.Run) })
	}
	rerun, other := inOrder(first, play(n.Federation, town, 0, 22, 2)), inOrder(first, play(n.Federation, town, 22, 22, 2))
	foreign, strangers := play(n.Federation, village, 0, 22, 1), playStrangers(n.Federation)

	for _, c := range []struct {
		name, want string
		forge      func(*forgery)
	}{
		{"nothing", "", func(*forgery) {}},
		{"a choice changed", ", entry 5: the ballot's proof is false", func(f *forgery) {
			f.changeChoice(5)
		}},
		{"two choices changed", ", entry 5: the ballot's proof is false", func(f *forgery) {
			f.changeChoice(5)
			f.changeChoice(9)
		}},
		{"a ballot under a second set of keys", ", entry 5: the ballot's proof is false", func(f *forgery) {
			f.entries[5] = f.resign(first, 5, recordtest.KeySetFrom(fed, town, m.Holders(town)[1]).Key(local), local, 0)
		}},
		{"a plain ballot", ", entry 5: *not encrypted", func(f *forgery) { f.entries[5].Ballot.Encrypted = "" }},
		{"an invented token", ", entry 20: the ballot's token was never issued", func(f *forgery) { f.entries = append(f.entries, stuffed) }},
		{"a ballot repeated", ", entry 6: the token is counted twice", func(f *forgery) { f.entries[6] = f.entries[5] }},
		{"a token with two choices", ", entry 6: the token is counted twice", func(f *forgery) {
			f.entries[5], f.entries[6] = f.resign(first, 5, key, local, 0), f.resign(first, 5, key, local, 1)
		}},
		{"a ballot repeated further on", ", entry 20: the ballot is out of order", func(f *forgery) { f.entries = append(f.entries, f.entries[1]) }},
		{"more ballots than tokens", ", entry 21: the batch has more ballots", func(f *forgery) {
			last := first.Seats[0].Ballots[local]
			f.entries = append(f.entries, record.Entry{Ballot: last})
			slices.SortFunc(f.entries[1:], func(a, b record.Entry) int { return record.CompareBallots(&a.Ballot, &b.Ballot) })
			f.entries = append(f.entries, stuffed)
		}},
		{"ballots in order of arrival", ", entry 3: the ballot is out of order", func(f *forgery) { slices.Reverse(f.entries[2:4]) }},
		{"an option that does not exist", ", entry 5: the ballot's proof is false", func(f *forgery) { f.entries[5] = f.resign(first, 5, key, local, record.Choices(m, local)) }},
		{"a ballot of another referendum", ", entry 5: the ballot is of another referendum", func(f *forgery) { f.entries[5] = f.resign(first, 5, recordtest.Key(fed, town, federal), federal, 0) }},
		{"a ballot of another run", ", entry 5: the ballot does not follow", func(f *forgery) { f.entries[5].Ballot.Run[9]++ }},
		{"a ballot before its batch", ", entry 0: the ballot does not follow", func(f *forgery) { slices.Reverse(f.entries[:2]) }},
		{"a batch repeated", ", entry 20: the batch is repeated", func(f *forgery) { f.add(first) }},
		{"batches out of order", ", entry 20: the batch is repeated or out of order", func(f *forgery) {
			*f = forgery{}
			f.add(other[1])
			f.add(other[0])
		}},
		{"a choice changed in a later batch", ", entry 25: the ballot's proof is false", func(f *forgery) {
			*f = forgery{}
			f.add(other[0])
			f.add(other[1])
			f.changeChoice(25)
		}},
		{"a choice changed, and a later batch at fault too", ", entry 19: the ballot's proof is false", func(f *forgery) {
			*f = forgery{}
			f.add(other[0])
			f.add(other[1])
			f.changeChoice(19)
			f.entries[26] = f.entries[25]
		}},
		{"a member's false signature in a later batch", ", entry 20: the transcript of run *holds a false signature", func(f *forgery) {
			forged := other[1]
			forged.transcript = slices.Clone(forged.transcript)
			signature := forged.Requests[0].Signature
			forged.transcript[bytes.Index(forged.transcript, signature[:])] ^= 1
			*f = forgery{}
			f.add(other[0])
			f.add(forged)
		}},
		{"two tokens for one voter", ", entry 20: voter *gets a second token", func(f *forgery) {
			*f = forgery{}
			f.add(rerun[0])
			f.add(rerun[1])
		}},
		{"tokens that no shuffle gave", ", entry 0: the batch's tokens are not those", func(f *forgery) {
			f.entries[0].Batch.Polynomial = shuffle.NewPolynomial([]shuffle.Tag{stuffed.Ballot.Tag(m, town)})
			f.entries = []record.Entry{f.entries[0], stuffed}
		}},
		{"the tokens of another lane", ", entry 0: the batch's tokens are not those", func(f *forgery) {
			f.entries[0].Batch.Polynomial = first.Polynomials[federal]
		}},
		{"one run under a second name", ", entry 0: the batch's tokens are not those", func(f *forgery) {
			f.entries = f.entries[:1]
			f.entries[0].Batch.Run[31]++
		}},
		{"the voters of another office", ", entry 0: the transcript of run *no relay of the office signed", func(f *forgery) {
			*f = forgery{entries: []record.Entry{{Batch: new(foreign.batch(0))}}, transcripts: [][]byte{foreign.transcript}}
		}},
		{"voters who are not on the roll", ", entry 0: the transcript of run *not on the roll", func(f *forgery) {
			*f = forgery{entries: []record.Entry{{Batch: new(strangers.batch(0))}}, transcripts: [][]byte{strangers.transcript}}
		}},
		{"a token in two batches", ", entry *: the token is counted twice", func(f *forgery) {
			*f = forgery{}
			for _, r := range inOrder(first, playWith(fed, town, 22, 22, 2, first.Seats[1].Secrets)) {
				f.add(r)
			}
		}},
		{"a token too many", ": the seal says 21 tokens", func(f *forgery) { f.seal = func(s *record.Seal) { s.Tokens++ } }},
		{"a ballot left out of the sum", ": the closing's sum is false", func(f *forgery) {
			f.closing = func(c *record.Closing) { c.Saved, c.Sum = 1, elgamal.Ballot(f.entries[1].Ballot.Encrypted).Sum() }
		}},
		{"a ballot swapped in the sum", ": the closing's sum is false", func(f *forgery) {
			f.closing = func(c *record.Closing) {
				c.Sum = elgamal.Ballot(stuffed.Ballot.Encrypted).Sum()
				for _, e := range f.entries[2:] {
					c.Sum = must.Get(elgamal.Add(c.Sum, elgamal.Ballot(e.Ballot.Encrypted).Sum()))
				}
			}
		}},
		{"a seal that names no closing", ", entry 1: the log has a ballot, and the seal names no closing", func(f *forgery) {
			f.seal = func(s *record.Seal) { s.Closing, s.Counts = merkle.Hash{}, []uint64{0, 0, 0} }
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			var f forgery
			f.add(first)
			c.forge(&f)
			if report := f.audit(t, n, honest); c.want == "" {
				wantFindings(t, report)
			} else {
				wantFindings(t, report, "invalid: office TOWN, referendum local"+c.want)
			}
		})
	}
}

// No signature covers an opening as a whole, so a false one may be one replica's doing.
func TestAFalseShareOrCountIsNamed(t *testing.T) {
	first := townRuns()[0]
	n := finishedVote(t, first)
	honest := load(t, download(t, n.Client()))
	move := func(counts []uint64) []uint64 {
		return slices.Concat([]uint64{counts[0] + 1, counts[1] - 1}, counts[2:])
	}
	for want, f := range map[string]forgery{
		"the office's share is false":              {opening: func(o *record.Opening) { o.OfficeShare = o.HoldersShare }},
		"the holders' share is false":              {opening: func(o *record.Opening) { o.HoldersShare = o.OfficeShare }},
		"the count of choice number 0 is false":    {opening: func(o *record.Opening) { o.Counts = move(o.Counts) }},
		"no majority of the holders has recorded":  {opening: func(o *record.Opening) { o.Records = o.Records[:1] }},
		"counts are not what the sum decrypts to":  {seal: func(s *record.Seal) { s.Counts = move(s.Counts) }},
		"the closing is of another log than the s": {closing: func(c *record.Closing) { c.Root[0]++ }},
	} {
		f.add(first)
		report := f.audit(t, n, honest)
		if wantFindings(t, report, "*"+want); !report.Wrong() {
			t.Errorf("%s, and the audit is only incomplete", want)
		}
	}
}

// The office changes a byte of a transcript, and signs a log with the new hash.
// Every byte of the header is tried, and ever fewer after it.
func TestAForgedTranscriptIsCaught(t *testing.T) {
	first := townRuns()[0]
	n := finishedVote(t, first)
	honest := load(t, download(t, n.Client()))
	for i := 0; i < len(first.transcript); i += 1 + i/50 {
		forged := first
		forged.transcript = slices.Clone(first.transcript)
		forged.transcript[i] ^= 1
		var f forgery
		f.add(forged)
		wantFindings(t, f.audit(t, n, honest), "invalid: office TOWN, referendum local, entry 0:")
	}
}

func (f *forgery) audit(t *testing.T, n *publictest.Network, honest files) *audit.Report {
	archive := maps.Clone(honest)
	f.publish(n, archive)
	return must.Get(audit.Run(t.Context(), archive, audit.Options{Referenda: []int{local}}))
}

// playStrangers has the town and its relay make a run of the village's voters.
func playStrangers(f *federationtest.Federation) run {
	m, forged := must.Get(federation.ParseManifest(f.Frozen)), *f
	m.Offices[town].RollRoot, m.Offices[town].Electorate, m.Offices[town].Reserve = f.Rolls[village].Root(), m.Offices[village].Electorate, m.Offices[village].Reserve
	forged.Manifest, forged.Rolls, forged.Credentials = m, slices.Clone(f.Rolls), slices.Clone(f.Credentials)
	forged.Rolls[town], forged.Credentials[town] = f.Rolls[village], f.Credentials[village]
	return play(&forged, town, 0, 22, 1)
}
