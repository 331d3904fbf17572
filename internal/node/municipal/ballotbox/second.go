package ballotbox

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// This file has the form in which a close carries the guestbooks of a majority. Package guestbook says why it must.

const purposeSecond sig.Purpose = "second"

// MaxSeconded is the most requests in a [Second], which must fit one note. A book has more only in an overload, or if its leader logs none.
const MaxSeconded = 3500

// A Motion is a leader's word that it is closing a lane.
type Motion struct {
	Term   uint64
	Lane   int
	Closes time.Time
}

// Motion returns that of a close in some term.
func (c *Close) Motion(term uint64) Motion { return Motion{term, c.Lane, c.Closes} }

// Append appends the motion's encoding.
func (m Motion) Append(b []byte) []byte {
	return wire.AppendU64(wire.AppendU8(wire.AppendU64(b, m.Term), m.Lane), uint64(m.Closes.UnixMilli()))
}

// ReadMotion reads what [Motion.Append] wrote.
func ReadMotion(r *wire.Reader) Motion {
	return Motion{r.U64(), r.U8(), time.UnixMilli(int64(r.U64()))}
}

// A Second is one replica's consent to a motion, on the condition that the close lists some voters if they have no ballot.
type Second struct {
	federation.ReplicaSignature
	Requests []federation.Request
}

func (m Motion) body(requests []federation.Request) []byte {
	return wire.AppendList(m.Append(nil), requests, appendRequest)
}

// Second signs the motion, with as many of some requests as fit.
func (m Motion) Second(signer *federation.Signer, requests []federation.Request) Second {
	requests = requests[:min(len(requests), MaxSeconded)]
	return Second{federation.ReplicaSignature{Replica: signer.ID().Replica, Signature: signer.Sign(purposeSecond, m.body(requests))}, requests}
}

// IsSecondedBy reports whether a replica of an office has signed a second for this motion.
func (m Motion) IsSecondedBy(manifest *federation.Manifest, office int, s Second) bool {
	statement := federation.Statement{Office: office, Body: m.body(s.Requests), Signatures: []federation.ReplicaSignature{s.ReplicaSignature}}
	return manifest.CheckSigned(purposeSecond, statement, nil) == nil
}

// AppendSecond appends a second's encoding.
func AppendSecond(b []byte, s Second) []byte {
	return wire.AppendList(append(wire.AppendU8(b, s.Replica), s.Signature[:]...), s.Requests, appendRequest)
}

// ReadSecond reads what [AppendSecond] wrote.
func ReadSecond(r *wire.Reader) (s Second) {
	s.Replica = r.U8()
	r.Fill(s.Signature[:])
	s.Requests = wire.ReadList(r, MaxSeconded, federation.ReadRequest)
	return s
}

// SecondedEntry returns the entry that carries c out, if the seconds are a majority's.
func (c *Close) SecondedEntry(seconds []Second) []byte {
	return append(wire.AppendList(head(kindSecondedClose, shuffle.RunID{}, 0), seconds, AppendSecond), c.Entry()[headSize:]...)
}

func readSeconds(r *wire.Reader) []Second {
	return wire.ReadList(r, federation.MaxReplicas, ReadSecond)
}

// LacksSeconds reports whether an entry is a close without seconds, under a manifest that asks for them.
func (b *Box) LacksSeconds(entry []byte) bool {
	kind, _, _ := split(entry)
	return kind == kindClose && b.manifest.Version >= federation.LineageVersion
}

// checkSeconded is checkClose for the entry of a close that a majority has seconded in that entry's term.
func (b *Box) checkSeconded(term uint64, r *wire.Reader) *Close {
	seconds := readSeconds(r)
	c := b.checkClose(r)
	if c == nil || len(seconds) < b.own().Majority() {
		return nil
	}
	for i, s := range seconds {
		isRepeated := slices.ContainsFunc(seconds[:i], func(earlier Second) bool { return earlier.Replica == s.Replica })
		if isRepeated || !c.Motion(term).IsSecondedBy(b.manifest, b.office, s) {
			return nil
		}
		c.seconded = append(c.seconded, s.Requests...)
	}
	return c
}
