package ballotbox

import (
	"time"

	"referendum/internal/node/replica"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/wire"
)

// Entries and effects both start with the version and one of these kinds.
const (
	version = 1

	kindRun    = 1
	kindBundle = 2
	kindClose  = 3
	kindSeated = 4 // an entry only, of release 0.2.0: a run's seating, and then as kindRun
	kindIssue  = 5 // an entry only: a run's seating and its spare, and then as kindRun
)

func head(kind, size int) []byte { return append(make([]byte, 0, 64+size), version, byte(kind)) }

// readKind returns 0 for an empty entry or effect.
func readKind(r *wire.Reader) int {
	r.Version(version)
	return r.U8()
}

// A Claim is what a leader proposes as the outcome of a run.
type Claim struct {
	Run  shuffle.RunID
	Kind record.Kind
	Hold time.Duration // see record.Outcome
	// Proof is the encoded transcript for Issued, and the encoded evidence for
	// Verdict.
	Proof []byte
	// Seating, for Issued, is not judged here. Each replica holds it against its
	// pledges before it signs the outcome.
	Seating []byte
	// Spare, for Issued, is the run's bundle as only its relays can read it.
	Spare []byte
}

// Entry encodes c for the log.
func (c Claim) Entry() []byte {
	var b []byte
	if c.Seating == nil {
		b = head(kindRun, len(c.Proof))
	} else {
		b = wire.AppendBytes(wire.AppendBytes(head(kindIssue, len(c.Seating)+len(c.Spare)+len(c.Proof)), c.Seating), c.Spare)
	}
	b = append(append(b, c.Run[:]...), byte(c.Kind))
	return append(wire.AppendDuration(b, c.Hold), c.Proof...)
}

// ParseClaim decodes what Claim.Entry made.
func ParseClaim(entry []byte) (c Claim, err error) {
	r := wire.NewReader(entry)
	switch readKind(r) {
	case kindIssue:
		c.Seating, c.Spare = r.Bytes(maxField), r.Bytes(protocol.MaxSpare)
	case kindSeated:
		c.Seating = r.Bytes(maxField)
	case kindRun:
	default:
		r.Fail("not the outcome of a run")
	}
	r.Fill(c.Run[:])
	c.Kind, c.Hold, c.Proof = record.Kind(r.U8()), r.Duration(), r.Rest()
	return c, r.Done()
}

// A Bundle is casts that one replica has taken from a relay.
type Bundle struct {
	Replica int    // the one that waits to hand out the receipts
	Number  uint64 // its name for the bundle
	Casts   []record.Cast
}

// Entry encodes b for the log.
func (b Bundle) Entry() []byte {
	entry := wire.AppendU64(wire.AppendU8(head(kindBundle, len(b.Casts)*record.CastSize), b.Replica), b.Number)
	return wire.AppendList(entry, b.Casts, func(to []byte, c record.Cast) []byte { return c.Append(to) })
}

// parseBundle reports false for any other entry.
func parseBundle(entry []byte) (Bundle, bool) {
	if r := wire.NewReader(entry); readKind(r) == kindBundle {
		b := Bundle{Replica: r.U8(), Number: r.U64(), Casts: wire.ReadList(r, protocol.MaxBundle, record.ReadCast)}
		if r.Done() == nil {
			return b, true
		}
	}
	return Bundle{}, false
}

// CastsOf returns the casts of a bundle's entry, and none for any other.
func CastsOf(entry []byte) []record.Cast {
	b, _ := parseBundle(entry)
	return b.Casts
}

// CloseEntry returns the entry that closes the referendum in a lane.
func CloseEntry(lane int) []byte { return wire.AppendU8(head(kindClose, 0), lane) }

// maxField bounds any part of an effect.
const maxField = replica.MaxEntry
