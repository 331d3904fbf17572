package protocol

import (
	"time"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/internal/timing"
	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

// Renewal is how often a voter who has yet to join repeats its enquiry, which keeps its
// connection known to routers on the way. A replica closes one that is silent for twice as long.
const Renewal = 25 * time.Second

// An Enquiry asks a replica what a voter should know before choosing. The connection
// then stays open for the join. It holds nothing that depends on a choice.
type Enquiry struct {
	Credential sig.PublicKey
	WantsKeys  bool
}

// Frame encodes e.
func (e Enquiry) Frame() []byte {
	return wire.AppendBool(Frame(KindEnquiry, e.Credential[:]), e.WantsKeys)
}

// ParseEnquiry decodes the body of a frame.
func ParseEnquiry(body []byte) (e Enquiry, err error) {
	r := wire.NewReader(body)
	r.Fill(e.Credential[:])
	e.WantsKeys = r.Bool()
	return e, r.Done()
}

// A Briefing is one replica's answer to an Enquiry. Only its keys are signed.
type Briefing struct {
	Manifest sig.Digest // the hash of the one that the replica runs
	Clock    time.Time
	Leader   int // -1 if there is none
	OnRoll   bool
	Voted    federation.Lanes // in which the credential has its token
	Held     federation.Lanes // in which its lodgement waits for the floor, or was waiting at the close
	Open     federation.Lanes // that have opened, and that the office has not closed
	Closes   []time.Time      // by lane, with any extension
	Keys     []byte           // the office's set of keys, if it was wanted and is in the log
	Outlook
}

// An Outlook has the lanes in which a ballot would not count, or might not. It is empty under a manifest of version 5 or earlier.
type Outlook struct {
	Withdrawn  federation.Lanes // officials have withdrawn the vote, so that not even a saved ballot counts
	Cancelled  federation.Lanes // they have cancelled the credential, or registered it for paper
	BelowFloor federation.Lanes // a ballot would be held, and count only if enough others came
}

// AppendOutlook appends an outlook.
func AppendOutlook(b []byte, o Outlook) []byte {
	return wire.AppendU32(wire.AppendU32(wire.AppendU32(b, int(o.Withdrawn)), int(o.Cancelled)), int(o.BelowFloor))
}

// ReadOutlook reads what AppendOutlook wrote.
func ReadOutlook(r *wire.Reader) Outlook {
	return Outlook{federation.Lanes(r.U32()), federation.Lanes(r.U32()), federation.Lanes(r.U32())}
}

// Frame encodes b.
func (b *Briefing) Frame() []byte {
	f := append(append(make([]byte, 0, 128+len(b.Keys)), byte(KindBriefing)), b.Manifest[:]...)
	f = wire.AppendU8(appendTime(f, b.Clock), b.Leader+1)
	f = wire.AppendU32(wire.AppendU32(wire.AppendBool(f, b.OnRoll), int(b.Voted)), int(b.Open))
	f = wire.AppendU32(f, int(b.Held))
	if f = wire.AppendBytes(wire.AppendList(f, b.Closes, appendTime), b.Keys); b.Outlook == (Outlook{}) {
		return f
	}
	return AppendOutlook(f, b.Outlook)
}

// KeyTrips returns how many round trips longer a Briefing takes for an office's keys. On a new
// connection TCP sends ten packets, and twice as many after each round trip. Most keys need none.
func KeyTrips(m *federation.Manifest, office int) (trips int) {
	const packet = 1208
	left := keyBytes(m, office)
	for window := 10 * packet; left > window; window *= 2 {
		left, trips = left-window, trips+1
	}
	return trips
}

// keyBytes returns about the size of a Briefing with an office's keys.
func keyBytes(m *federation.Manifest, office int) int {
	bytes := 2000 // for signatures, the rest of the frame and the HTTP answer
	for _, referendum := range m.Offices[office].Questions() {
		bytes += 2 * elgamal.PartSize(record.Choices(m, referendum)) // the office's and the holders'
	}
	return bytes
}

// ThinKeyTime returns how long the keys take on the thinnest line that is promised service. A browser shows
// nothing of a frame before its end, so by then the voter has asked every replica, and all are sending them.
func ThinKeyTime(m *federation.Manifest, office int) time.Duration {
	const payload = timing.ThinnestLine * 7 / 8 // the rest is headers
	return time.Duration(len(m.Offices[office].Replicas)*keyBytes(m, office)) * time.Second / payload
}

// KeyTime returns how long the [KeyTrips] take on the slowest line that is promised service.
func KeyTime(m *federation.Manifest, office int) time.Duration {
	return time.Duration(KeyTrips(m, office)) * timing.SlowLine
}

// ParseBriefing decodes the body of a frame.
func ParseBriefing(body []byte) (b Briefing, err error) {
	r := wire.NewReader(body)
	r.Fill(b.Manifest[:])
	b.Clock, b.Leader = readTime(r), r.U8()-1
	b.OnRoll, b.Voted, b.Open = r.Bool(), federation.Lanes(r.U32()), federation.Lanes(r.U32())
	b.Held = federation.Lanes(r.U32())
	b.Closes, b.Keys = wire.ReadList(r, federation.MaxLanes, readTime), r.Bytes(MaxServerFrame)
	if r.Len() > 0 {
		b.Outlook = ReadOutlook(r)
	}
	return b, r.Done()
}

// appendTime appends Unix milliseconds, or 0 for the zero time.
func appendTime(b []byte, t time.Time) []byte {
	return wire.AppendU64(b, uint64(max(t.UnixMilli(), 0)))
}

func readTime(r *wire.Reader) time.Time {
	if milliseconds := int64(r.U64()); milliseconds > 0 {
		return time.UnixMilli(milliseconds).UTC()
	}
	return time.Time{}
}
