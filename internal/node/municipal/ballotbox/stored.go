package ballotbox

import (
	"slices"

	"referendum/elgamal"
	"referendum/internal/node/replica"
	"referendum/lodging"
	"referendum/record"
	"referendum/wire"
)

// Ballots and deposits stay in the log's entries, on the disk. Effects and memory have only what judges later
// entries and seals, so no turn waits for a read. This file reads the ballots again, outside the turns.

// storedOf keeps the data of an entry that is on no disk.
func storedOf(e replica.Entry) replica.Stored {
	if e.Stored == nil {
		return inMemory(e.Data)
	}
	return e.Stored
}

type inMemory []byte

func (data inMemory) Read() ([]byte, error)                 { return data, nil }
func (data inMemory) Peek(offset, size int) ([]byte, error) { return data[offset:][:size], nil }

// A span is a part of an entry. The zero span is an unknown one.
type span struct{ offset, size int }

func (s span) append(b []byte) []byte { return wire.AppendU32(wire.AppendU32(b, s.offset), s.size) }

func readSpan(r *wire.Reader) span { return span{r.U32(), r.U32()} }

// fetchIssued reads one lane's ballots from the entry of a run, in which its envelopes have some span.
func (b *Box) fetchIssued(stored replica.Stored, lane int, at span) record.Fetch {
	referendum := b.own().Referenda[lane]
	return func() ([]elgamal.Ballot, error) {
		if ballots, sound := b.peekBallots(stored, referendum, at); sound {
			return ballots, nil
		}
		entry, err := stored.Read()
		if err != nil {
			return nil, err
		}
		_, _, r := split(entry)
		x := b.readIssue(r)
		i := slices.Index(x.referenda, referendum)
		if i < 0 {
			r.Fail("the run's entry has no such lane")
		}
		if err := r.Done(); err != nil {
			return nil, err
		}
		return b.open(referendum, x.envelopes[i], x.ciphers[i]), nil
	}
}

// peekBallots spares reading an entry's other lanes. It has no checksum to go by, but a damaged envelope
// or cipher does not open. Nor does a cheat's, and only the whole entry can tell the two apart.
func (b *Box) peekBallots(stored replica.Stored, referendum int, at span) (ballots []elgamal.Ballot, sound bool) {
	part, err := stored.Peek(at.offset, at.size)
	r := wire.NewReader(part)
	envelopes, ciphers := b.readEnvelopes(r, referendum)
	if err != nil || r.Done() != nil {
		return nil, false
	}
	ballots = make([]elgamal.Ballot, len(envelopes))
	for i, envelope := range envelopes {
		if ballots[i], sound = record.OpenEnvelope(b.manifest, b.office, referendum, envelope, ciphers[i]); !sound {
			return nil, false
		}
	}
	return ballots, true
}

// fetchMixed reads the ballots from the entry of a mixed batch.
func fetchMixed(stored replica.Stored) record.Fetch {
	return func() ([]elgamal.Ballot, error) {
		entry, err := stored.Read()
		if err != nil {
			return nil, err
		}
		_, _, r := split(entry)
		return lodging.ReadTranscript(r).Ballots(), r.Done()
	}
}
