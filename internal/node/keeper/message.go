package keeper

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/base/smallset"
	"referendum/internal/node/chain"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/internal/node/keeping"
	"referendum/wire"
)

// Version is the first byte of every message.
const Version = 5

// The kinds of message, each of which is the second byte.
const (
	kindAsk       = 1
	kindTell      = 2
	kindAnswer    = 3
	kindFence     = 4 // a Tell of a claim that is a fence
	kindFetch     = 5
	kindFetched   = 6
	kindPassedOn  = 7
	kindPoll      = 8
	kindPolled    = 9
	kindAssure    = 10
	kindEnquiry   = 11
	kindTestified = 12
)

// smallBytes is the size of the largest piece that travels among the urgent messages.
const smallBytes = 32 << 10

func kindFor(bulk bool) host.Kind {
	if bulk {
		return host.KindCopy
	}
	return host.KindKeeper
}

// An Ask asks a keeper for an [Answer].
type Ask struct {
	Incarnation uint64        // of the process that asks
	SentAt      time.Duration // on its steady clock
	Leads       bool          // it leads, and hears a majority; only an Ask by itself says so
}

// Encode returns the message.
func (a Ask) Encode() []byte { return a.end(wire.AppendBool(a.begin(kindAsk), a.Leads)) }

func (a Ask) begin(kind byte) []byte { return wire.AppendU64([]byte{Version, kind}, a.Incarnation) }
func (a Ask) end(b []byte) []byte    { return wire.AppendU64(b, uint64(a.SentAt)) }

// A Tell is an Ask that also brings a note, and entries on the way to it.
type Tell struct {
	Ask
	Goal
	// PassOn holds the keeper's peers, by their numbers, to which it is to pass the message on.
	PassOn smallset.Set
	Piece  Piece
}

// A Goal is what a keeper is to hold.
type Goal struct {
	Note    keeping.Note
	IsFence bool
	// SampleAt is the index at which the keeper's report is to give the copy's head too, or 0.
	SampleAt uint64
}

// Encode returns the message.
func (t Tell) Encode() []byte {
	kind := byte(kindTell)
	if t.IsFence {
		kind = kindFence
	}
	b := wire.AppendU8(wire.AppendU64(t.Note.Append(t.begin(kind)), t.SampleAt), int(t.PassOn))
	return t.end(t.Piece.append(slices.Grow(b, entryOverhead+t.Piece.size())))
}

// A PassedOn is a Tell that a peer of the keeper was sent.
type PassedOn struct {
	From federation.ReplicaID
	Tell
}

// Encode returns the message.
func (p PassedOn) Encode() []byte {
	b := p.Tell.Encode()
	b[1] = kindPassedOn
	return wire.AppendU8(wire.AppendU32(b, p.From.Office), p.From.Replica)
}

// An Answer says what a keeper has synced.
type Answer struct {
	Ask    // the last that it answers
	Memory keeping.Memory
	// Kept is the end of the entries that a note has covered.
	Kept chain.Head
	// Has is the end of the last piece, if that was taken. Otherwise it is the end of all entries, also those that wait for their note.
	Has chain.Head
	// Stuck says that the copy takes no entries, because it is full or cannot be written.
	Stuck bool
	// Queued says that packets wait on the link of the keeper's machine.
	Queued bool
	// HasSource says that a peer of the keeper is refilling the copy, so that the leader need not.
	HasSource bool
	// Led says that the keeper has just heard from a leader of the office that has its majority.
	Led bool
	// Doubt is 0 once the keeper has been sent an [Assure]. Until then its disk may be old, and this is the number to name.
	Doubt uint64
	// Missed says that the last piece was not taken. Only then does the answer have Landmarks.
	Missed    bool
	Landmarks Landmarks
	// Report is nil unless it answers a [Tell]. Nobody has checked it.
	Report *keeping.Report
	// Wall is the keeper's time of day.
	Wall time.Time
}

// HeldFor returns the furthest note of a process that the keeper holds together with all entries up to it.
// It may know a note without them, from a peer.
func (a Answer) HeldFor(incarnation uint64) disklog.Position {
	held := a.Memory.HeldFor(incarnation)
	if a.Kept != a.Memory.Reached.Head {
		held.Index = 0
	}
	return held
}

// Encode returns the message. The usual one is just short enough for its link not to confirm it.
func (a Answer) Encode() []byte {
	b := a.Kept.Append(a.Memory.Append(a.begin(kindAnswer)))
	if b = wire.AppendBool(b, a.Has != a.Kept); a.Has != a.Kept {
		b = a.Has.Append(b)
	}
	var flags smallset.Set
	for i, flag := range a.flags() {
		flags = flags.With(i, *flag)
	}
	b = a.Landmarks.append(wire.AppendU8(b, int(flags)))
	if b = wire.AppendBool(b, a.Report != nil); a.Report != nil {
		b = a.Report.Append(b)
	}
	return a.end(wire.AppendU64(wire.AppendU64(b, a.Doubt), uint64(a.Wall.UnixMicro())))
}

// flags lists what travels as the bits of one byte, the lowest first.
func (a *Answer) flags() [5]*bool {
	return [...]*bool{&a.Stuck, &a.Queued, &a.Led, &a.Missed, &a.HasSource}
}

// An Assure is a leader's word that a keeper has all that it can ever have acknowledged. It ends an [Answer]'s doubt.
type Assure struct{ Doubt uint64 }

// Encode returns the message.
func (a Assure) Encode() []byte { return wire.AppendU64([]byte{Version, kindAssure}, a.Doubt) }

// An Enquiry asks keepers for their [keeping.Testimony]. A replica that cannot reach them sends it to its peers, which pass it on.
type Enquiry struct {
	Replica     int          // the number of the one that asks
	Incarnation uint64       // of its process
	Keepers     smallset.Set // that it has yet to hear
}

// Encode returns the message.
func (e Enquiry) Encode() []byte {
	return wire.AppendU32(wire.AppendU64(wire.AppendU8([]byte{Version, kindEnquiry}, e.Replica), e.Incarnation), int(e.Keepers))
}

// A Testified answers an Enquiry, and goes back the way that it came.
type Testified struct {
	Replica int // as in the Enquiry
	keeping.Testimony
}

// Encode returns the message.
func (t Testified) Encode() []byte {
	return t.Append(wire.AppendU8([]byte{Version, kindTestified}, t.Replica))
}

// A Fetch asks a keeper for the entries of an office that a chain lacks.
type Fetch struct {
	Office    int
	Landmarks Landmarks
	// Limit, unless 0, asks a peer for a piece of no more bytes.
	Limit int
}

// FetchFor returns the request for what follows a chain.
func FetchFor(office int, c Chain) Fetch { return Fetch{Office: office, Landmarks: landmarksOf(c)} }

// Encode returns the message.
func (f Fetch) Encode() []byte {
	return wire.AppendU32(f.Landmarks.append(wire.AppendU32([]byte{Version, kindFetch}, f.Office)), f.Limit)
}

// A Fetched answers a Fetch. Its piece is empty if the keeper has no more.
type Fetched struct {
	Office int
	Piece  Piece
	Queued bool // as in an [Answer]
}

// Encode returns the message.
func (f Fetched) Encode() []byte {
	b := slices.Grow(wire.AppendU32([]byte{Version, kindFetched}, f.Office), entryOverhead+f.Piece.size())
	return wire.AppendBool(f.Piece.append(b), f.Queued)
}

// A Poll asks a peer what has become of a Fetch.
type Poll struct {
	Office  int
	Request uint64 // the asker's number for that
}

// Encode returns the message.
func (p Poll) Encode() []byte { return p.begin(kindPoll) }

func (p Poll) begin(kind byte) []byte {
	return wire.AppendU64(wire.AppendU32([]byte{Version, kind}, p.Office), p.Request)
}

// A Polled answers a Poll.
type Polled struct {
	Poll
	// IsLast says that it was sent behind any piece, on the same connection.
	IsLast bool
}

// Encode returns the message.
func (p Polled) Encode() []byte { return wire.AppendBool(p.begin(kindPolled), p.IsLast) }

// Decode returns an [Ask], [Tell], [PassedOn], [Answer], [Assure], [Enquiry], [Testified], [Fetch], [Fetched], [Poll] or [Polled], which shares its entries with body.
func Decode(body []byte) (message any, err error) {
	in := wire.NewReader(body)
	in.Version(Version)
	switch kind := in.U8(); kind {
	case kindAsk:
		message = Ask{Incarnation: in.U64(), Leads: in.Bool(), SentAt: time.Duration(in.U64())}
	case kindTell, kindFence:
		message = readTell(in, kind == kindFence)
	case kindPassedOn:
		message = PassedOn{Tell: readTell(in, false), From: federation.ReplicaID{Office: in.U32(), Replica: in.U8()}}
	case kindAnswer:
		message = readAnswer(in)
	case kindAssure:
		message = Assure{in.U64()}
	case kindEnquiry:
		message = Enquiry{Replica: in.U8(), Incarnation: in.U64(), Keepers: smallset.Set(in.U32())}
	case kindTestified:
		message = Testified{in.U8(), keeping.ReadTestimony(in)}
	case kindFetch:
		message = Fetch{Office: in.U32(), Landmarks: readLandmarks(in), Limit: in.U32()}
	case kindFetched:
		message = Fetched{Office: in.U32(), Piece: readPiece(in), Queued: in.Bool()}
	case kindPoll:
		message = Poll{in.U32(), in.U64()}
	case kindPolled:
		message = Polled{Poll{in.U32(), in.U64()}, in.Bool()}
	default:
		in.Fail("unknown kind %d", kind)
	}
	return message, in.Done()
}

func readTell(in *wire.Reader, isFence bool) (t Tell) {
	t.Incarnation, t.Goal = in.U64(), Goal{Note: keeping.ReadNote(in), IsFence: isFence, SampleAt: in.U64()}
	t.PassOn, t.Piece, t.SentAt = smallset.Set(in.U8()), readPiece(in), time.Duration(in.U64())
	return t
}

func readAnswer(in *wire.Reader) (a Answer) {
	a.Incarnation, a.Memory, a.Kept = in.U64(), keeping.ReadMemory(in), chain.ReadHead(in)
	if a.Has = a.Kept; in.Bool() {
		a.Has = chain.ReadHead(in)
	}
	flags := smallset.Set(in.U8())
	for i, flag := range a.flags() {
		*flag = flags.Has(i)
	}
	if a.Landmarks = readLandmarks(in); in.Bool() {
		a.Report = new(keeping.ReadReport(in))
	}
	a.Doubt, a.Wall, a.SentAt = in.U64(), time.UnixMicro(int64(in.U64())), time.Duration(in.U64())
	return a
}
