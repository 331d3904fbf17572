package audit_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"referendum/audit"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/merkle"
	"referendum/record"
	"referendum/shuffle"
	"referendum/wire"
)

// A forgery is the town's log of the local referendum, before all its replicas
// agree to sign it whatever it holds.
type forgery struct {
	entries     []record.Entry
	transcripts [][]byte
	tally       func(*record.Tally) // changes the seal's honest sum of the entries
}

func (f *forgery) add(r run) {
	ballots := r.ballots(local)
	f.entries = append(f.entries, record.Entry{Batch: new(r.batch(local))})
	slices.SortFunc(ballots, func(a, b record.Ballot) int { return record.CompareTags(a.Tag(), b.Tag()) })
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
	for _, e := range f.entries {
		encoded := e.Ballot.Append(nil)
		if e.Batch != nil {
			encoded = e.Batch.Append(nil)
			seal.Tokens += uint64(e.Batch.Polynomial.Degree())
			for _, transcript := range f.transcripts {
				if record.HashTranscript(transcript) == e.Batch.Transcript {
					archive["offices/TOWN/transcripts/"+e.Batch.Run.String()] = transcript
				}
			}
		} else if seal.Ballots() < seal.Tokens {
			seal.Counts[e.Ballot.Choice%3]++
		}
		leaf := merkle.LeafHash(encoded)
		leaves, tile = append(leaves, leaf), append(tile, leaf[:]...)
		bundle = append(wire.AppendU16(bundle, len(encoded)), encoded...)
	}
	seal.Root = merkle.New(leaves).Root()
	if f.tally != nil {
		f.tally(&seal.Tally)
	}
	const dir = "offices/TOWN/referenda/local/"
	archive[dir+"seal"] = n.Majority(town, record.PurposeSeal, seal.Text(n.Manifest)).Append(nil)
	archive[dir+"checkpoint"] = n.Checkpoint(&seal)
	archive[fmt.Sprint(dir, "tile/0/000.p/", len(leaves))] = tile
	archive[fmt.Sprint(dir, "tile/entries/000.p/", len(leaves))] = bundle
}

// resign replaces the ballot at an entry with another that its token signed.
func (f *forgery) resign(r run, entry, referendum, choice int) record.Entry {
	for _, seat := range r.Seats {
		if len(seat.Tokens) > 0 && seat.Tokens[local].Public() == f.entries[entry].Ballot.Token {
			return record.Entry{Ballot: record.NewBallot(r.Federation.Manifest, r.Result.Run, referendum, &seat.Tokens[local], choice)}
		}
	}
	panic("no such token")
}

// Each forgery starts from an honest log: the batch, then 19 ballots of 20 tokens.
func TestAnOfficeThatSignsALieIsCaught(t *testing.T) {
	t.Run("version 1", func(t *testing.T) { catchLies(t, firstFederation()) })
	t.Run("version 3", func(t *testing.T) { catchLies(t, testFederation()) })
}

func catchLies(t *testing.T, fed *federationtest.Federation) {
	first := play(fed, town, 0, 22, 1)
	n := voteOf(t, fed, first)
	honest := load(t, download(t, n.Client()))
	m, invented := n.Manifest, record.NewTokenKey(n.Manifest, first.Result.Run, local, [32]byte{1})
	stuffed := record.Entry{Ballot: record.NewBallot(m, first.Result.Run, local, &invented, 0)}
	inOrder := func(runs ...run) []run {
		return slices.SortedFunc(slices.Values(runs), func(a, b run) int { return record.CompareRuns(a.Result.Run, b.Result.Run) })
	}
	rerun, other := inOrder(first, play(n.Federation, town, 0, 22, 2)), inOrder(first, play(n.Federation, town, 22, 22, 2))
	foreign := play(n.Federation, village, 0, 22, 1)

	for _, c := range []struct {
		name, want string
		forge      func(*forgery)
	}{
		{"nothing", "", func(*forgery) {}},
		{"a choice changed", ", entry 5: the ballot's signature is false", func(f *forgery) {
			f.entries[5].Ballot.Choice = (f.entries[5].Ballot.Choice + 1) % 3
		}},
		{"a choice changed, and a later ballot at fault too", ", entry 5: the ballot's signature is false", func(f *forgery) {
			f.entries[5].Ballot.Choice = (f.entries[5].Ballot.Choice + 1) % 3
			f.entries[9] = f.entries[8]
		}},
		{"an invented token", ", entry 20: the ballot's token was never issued", func(f *forgery) { f.entries = append(f.entries, stuffed) }},
		{"a ballot repeated", ", entry 6: the token is counted twice", func(f *forgery) { f.entries[6] = f.entries[5] }},
		{"a token with two choices", ", entry 6: the token is counted twice", func(f *forgery) {
			f.entries[5], f.entries[6] = f.resign(first, 5, local, 0), f.resign(first, 5, local, 1)
		}},
		{"a ballot repeated further on", ", entry 20: the ballot is out of order", func(f *forgery) { f.entries = append(f.entries, f.entries[1]) }},
		{"more ballots than tokens", ", entry 21: the batch has more ballots", func(f *forgery) {
			last := record.NewBallot(m, first.Result.Run, local, &first.Seats[0].Tokens[local], 0)
			f.entries = append(f.entries, record.Entry{Ballot: last})
			slices.SortFunc(f.entries[1:], func(a, b record.Entry) int { return record.CompareTags(a.Ballot.Tag(), b.Ballot.Tag()) })
			f.entries = append(f.entries, stuffed)
		}},
		{"ballots in order of arrival", ", entry 3: the ballot is out of order", func(f *forgery) { slices.Reverse(f.entries[2:4]) }},
		{"an option that does not exist", ", entry 5: *no option number", func(f *forgery) { f.entries[5] = f.resign(first, 5, local, record.Choices(m, local)) }},
		{"a ballot of another referendum", ", entry 5: the ballot is of another referendum", func(f *forgery) { f.entries[5] = f.resign(first, 5, federal, 0) }},
		{"a ballot of another run", ", entry 5: the ballot does not follow", func(f *forgery) { f.entries[5].Ballot.Run[9]++ }},
		{"a ballot before its batch", ", entry 0: the ballot does not follow", func(f *forgery) { slices.Reverse(f.entries[:2]) }},
		{"a batch repeated", ", entry 20: the batch is repeated", func(f *forgery) { f.add(first) }},
		{"batches out of order", ", entry 20: the batch is repeated or out of order", func(f *forgery) {
			*f = forgery{}
			f.add(other[1])
			f.add(other[0])
		}},
		{"a choice changed in a later batch", ", entry 25: the ballot's signature is false", func(f *forgery) {
			*f = forgery{}
			f.add(other[0])
			f.add(other[1])
			f.entries[25].Ballot.Choice = (f.entries[25].Ballot.Choice + 1) % 3
		}},
		{"a choice changed, and a later batch at fault too", ", entry 19: the ballot's signature is false", func(f *forgery) {
			*f = forgery{}
			f.add(other[0])
			f.add(other[1])
			f.entries[19].Ballot.Choice = (f.entries[19].Ballot.Choice + 1) % 3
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
			f.entries[0].Batch.Polynomial = shuffle.NewPolynomial([]shuffle.Tag{stuffed.Ballot.Tag()})
			f.entries = []record.Entry{f.entries[0], stuffed}
		}},
		{"the tokens of another lane", ", entry 0: the batch's tokens are not those", func(f *forgery) {
			f.entries[0].Batch.Polynomial = first.Polynomials[federal]
		}},
		{"one run under a second name", ", entry 0: the batch's tokens are not those", func(f *forgery) {
			f.entries = f.entries[:1]
			f.entries[0].Batch.Run[31]++
		}},
		{"the voters of another office", ", entry 0: the transcript of run *not on the roll", func(f *forgery) {
			*f = forgery{entries: []record.Entry{{Batch: new(foreign.batch(0))}}, transcripts: [][]byte{foreign.transcript}}
		}},
		{"a count moved", ": the seal says 20 tokens", func(f *forgery) {
			f.tally = func(t *record.Tally) { t.Counts[0], t.Counts[1] = t.Counts[0]+1, t.Counts[1]-1 }
		}},
		{"a token too many", ": the seal says 21 tokens", func(f *forgery) { f.tally = func(t *record.Tally) { t.Tokens++ } }},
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
