package returns

import (
	"errors"

	"referendum/federation"
	"referendum/merkle"
	"referendum/record"
	"referendum/wire"
)

// EntryMark is the first byte of this package's entries, effects and messages. One of the kinds follows.
const EntryMark = 0xb1

const (
	kindFilingV1 = 1 // an entry: a filing of version 1, of which only its proposer checked what needs a seal
	kindDelivery = 2 // a message and an entry: returns from an office beneath
	kindAck      = 3 // the answer to that message
	kindEffect   = 4
	kindFiling   = 5 // an entry: what officials handed in
	kindWithSeal = 6 // the same behind the office's seal, which is signed outside the log

	// perDelivery keeps the signatures that one turn checks to some milliseconds.
	perDelivery = 64
)

func head(kind byte) []byte { return []byte{EntryMark, kind} }

// split returns kind 0 for what is not of this package.
func split(data []byte) (kind byte, body []byte) {
	if len(data) < 2 || data[0] != EntryMark {
		return 0, nil
	}
	return data[1], data[2:]
}

func appendFilings(b []byte, filings []record.Filing) []byte {
	return wire.AppendList(b, filings, record.AppendFiling)
}

func readTexts(r *wire.Reader) [][]byte {
	return wire.ReadList(r, perDelivery, record.ReadFilingText)
}

func encodeEffect(filings []record.Filing) []byte { return appendFilings(head(kindEffect), filings) }

func parseEffect(effect []byte) [][]byte {
	_, body := split(effect)
	return readTexts(wire.NewReader(body))
}

// encodeFiling takes a seal if the filing needs one.
func encodeFiling(f record.Filing, seal *record.SignedSeal) []byte {
	if seal == nil {
		return append(head(kindFiling), f.Text...)
	}
	return record.AppendFiling(seal.Statement.Append(head(kindWithSeal)), f)
}

var errOtherKind = errors.New("the filing belongs in another kind of entry")

func (r *Registry) openFiling(kind byte, body []byte) (f record.Filing, seal *record.SignedSeal, err error) {
	if kind == kindWithSeal {
		in := wire.NewReader(body)
		seal, err = record.OpenSeal(r.m, federation.ReadStatement(in), r.Memo)
		body = record.ReadFilingText(in)
		if err = errors.Join(err, in.Done()); err != nil {
			return f, nil, err
		}
	}
	if f, err = record.OpenFiling(r.m, body); err != nil {
		return f, nil, err
	}
	switch office, referendum := f.Address(); {
	case f.Version1() != (kind == kindFilingV1), kind == kindFiling && f.NeedsSeal(r.m), seal != nil && (seal.Office != office || seal.Referendum != referendum):
		return f, nil, errOtherKind
	}
	return f, seal, nil
}

// A delivery is a stretch of an office's book, with the proof that a majority of that office has signed for it.
type delivery struct {
	total   *record.PaperTotal
	first   int
	filings []record.Filing // their own signatures are not checked
}

func encodeDelivery(s *shelf, first, end int) []byte {
	b := appendFilings(wire.AppendU32(s.total.Statement.Append(head(kindDelivery)), first), s.Filings()[first:end])
	return s.Tree(s.total.Size).AppendRangeProof(b, first, end)
}

var errNotBeneath = errors.New("it is not from an office beneath this one, in one of its referenda")

func (r *Registry) openDelivery(body []byte) (d delivery, err error) {
	in := wire.NewReader(body)
	if d.total, err = record.OpenPaperTotal(r.m, federation.ReadStatement(in), r.Memo); err != nil {
		return d, err
	}
	if !r.m.Covers(r.self.Office, r.m.Offices[d.total.Office].Parent) || !r.m.Offices[r.self.Office].Holds(d.total.Referendum) {
		return d, errNotBeneath
	}
	d.first = in.U32()
	var leaves []merkle.Leaf
	for i, text := range readTexts(in) {
		f, err := record.TrustFiling(r.m, text)
		if err != nil {
			return d, err
		}
		if office, referendum := f.Address(); referendum != d.total.Referendum || !r.m.Covers(d.total.Office, office) {
			return d, errNotBeneath
		}
		d.filings, leaves = append(d.filings, f), append(leaves, merkle.Leaf{Index: d.first + i, Hash: merkle.LeafHash(text)})
	}
	if len(leaves) == 0 || d.first+len(leaves) > d.total.Size || merkle.ReadMultiproof(in, d.total.Size, leaves) != d.total.Root {
		in.Fail("the returns are not in the signed total")
	}
	return d, in.Done()
}

// An ack says that the sender's applied log has all of a delivery.
type ack struct {
	referendum int
	reached    int // the delivery's end if the district has all of it too, and otherwise 0
}

func (a ack) encode() []byte {
	return wire.AppendU32(wire.AppendU32(head(kindAck), a.referendum), a.reached)
}

func parseAck(body []byte) (ack, error) {
	r := wire.NewReader(body)
	return ack{referendum: r.U32(), reached: r.U32()}, r.Done()
}
