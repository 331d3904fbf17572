package protocol

import (
	"encoding/binary"
	"time"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// This file is what passes through a waiting room. A voter has a turn, which is a time. While her
// office is full it publishes sheets, and she dials only once a sheet has called her turn.

const (
	// PurposeSheet is what a leader and one of its followers sign a [Sheet] for.
	PurposeSheet sig.Purpose = "sheet of turns"
	// TurnSpread is how much later than her beginning a voter's turn can be. The leader cannot count those who wait,
	// and learns how densely they stand only from those whom it has called. The spread turns a sudden crowd into a slope.
	TurnSpread = 10 * time.Second
	// SheetFresh is how old a sheet can be while the billboard, the caches and the voter's line all work.
	SheetFresh = 2 * time.Second
	// LongestLife is that of a sheet while no closing time is near. No follower signs a longer one.
	LongestLife = 2 * time.Minute

	sheetVersion = 1
)

// Turn returns the turn of a voter who began at some time. Nobody can choose a credential, and so nobody her part of the spread.
func Turn(credential sig.PublicKey, began time.Time) time.Time {
	return began.Add(TurnSpread * time.Duration(binary.BigEndian.Uint16(credential[:])) >> 16)
}

// A Sheet says whose turn it is at a full office. Its times are by the office's clock.
type Sheet struct {
	At time.Time
	// Lag is by how much the turns that may dial are short of the last that there is, which is At and the [TurnSpread].
	Lag time.Duration
	// Pace is how far the called turns move on in each second while the sheet is fresh, and Usual how far after that.
	Pace, Usual time.Duration
	// Life is the age at which the sheet has called everybody. The office does not close before those voters can have joined.
	Life   time.Duration
	Leader int
	Down   int // a bit for each replica that the leader has lost
}

// LagAt returns the lag when the sheet has some age, if no newer one has come. In the second half of
// its life the lag melts away, so that voters who have lost the billboard keep their order and do not all dial at once.
func (s *Sheet) LagAt(age time.Duration) time.Duration {
	fresh := min(age, SheetFresh)
	lag := max(s.Lag+age-time.Duration(fresh.Seconds()*float64(s.Pace)+(age-fresh).Seconds()*float64(s.Usual)), 0)
	return time.Duration(float64(lag) * max(min(2*float64(s.Life-age)/float64(s.Life+1), 1), 0))
}

// Body returns what is signed.
func (s *Sheet) Body() []byte {
	b := appendTime([]byte{sheetVersion}, s.At)
	for _, d := range []time.Duration{s.Lag, s.Pace, s.Usual, s.Life} {
		b = wire.AppendDuration(b, d)
	}
	return wire.AppendU8(wire.AppendU8(b, s.Leader), s.Down)
}

// ParseSheet decodes what [Sheet.Body] made.
func ParseSheet(body []byte) (Sheet, error) {
	r := wire.NewReader(body)
	r.Version(sheetVersion)
	s := Sheet{readTime(r), r.Duration(), r.Duration(), r.Duration(), r.Duration(), r.U8(), r.U8()}
	return s, r.Done()
}

// FindSheet returns an office's sheet from the file of a waiting room, which has the statements of all full offices
// in a row. It returns a zero sheet unless as many replicas have signed it as sign a confirmation. The memo may be nil.
func FindSheet(m *federation.Manifest, office int, file []byte, memo *sig.Memo) Sheet {
	for r := wire.NewReader(file); r.Len() > 0 && r.Err() == nil; {
		if signed := federation.ReadStatement(r); signed.Office == office {
			s, err := ParseSheet(signed.Body)
			if err == nil && m.CheckSigned(PurposeSheet, signed, memo) == nil && len(signed.Signatures) >= Confirmers(&m.Offices[office]) {
				return s
			}
			break
		}
	}
	return Sheet{}
}
