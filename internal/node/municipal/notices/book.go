// Package notices takes the notices of voters who say that they were kept out. They come after the
// close and change no seal, so they have nothing to do with the line or the doors.
//
// Invariants:
//
//   - A lane has at most one notice of each credential, and none until it has closed.
//   - It has none of a credential that voted, was cancelled before its close or issued after it, or that its seal
//     counts as not served. So the notices can be added to that count.
//   - An office that gets no notice sets no timer and logs nothing.
package notices

import (
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/replica"
	"referendum/record"
	"referendum/wire"
)

const (
	// EntryMark is the first byte of an entry of notices, and of its effect.
	EntryMark = 0xb0
	// perEntry keeps the check of one entry to a few milliseconds.
	perEntry = 256
)

// A book is the notices in an office's log. It is a pure function of that log.
type book struct {
	manifest *federation.Manifest
	office   int
	roll     *federation.Roll
	box      *ballotbox.Box

	recorded map[int]federation.Lanes              // by place on the roll
	lanes    [federation.MaxLanes][]record.KeptOut // in the order of the log
}

// encode returns an entry or an effect. The log has no clock, so the leader says which lanes still take notices.
func encode(taking federation.Lanes, notices []record.KeptOut) []byte {
	return wire.AppendList(wire.AppendU32([]byte{EntryMark}, int(taking)), notices, record.AppendKeptOut)
}

// decode returns no notices for an entry that does not parse.
func decode(entry []byte) (taking federation.Lanes, notices []record.KeptOut) {
	r := wire.NewReader(entry)
	r.Version(EntryMark)
	taking, notices = federation.Lanes(r.U32()), wire.ReadList(r, perEntry, record.ReadKeptOut)
	if r.Done() != nil {
		return 0, nil
	}
	return taking, notices
}

// Judge implements replica.Machine. The effect is the entry without its forgeries.
func (b *book) Judge(e replica.Entry) []byte {
	taking, notices := decode(e.Data)
	return encode(taking, record.SignedKeptOut(b.manifest, b.office, notices))
}

func (b *book) apply(effect []byte) {
	taking, notices := decode(effect)
	for _, k := range notices {
		voter, lanes := b.lacks(k)
		for lane := range (lanes & taking).All() {
			b.recorded[voter] |= federation.Lane(lane)
			b.lanes[lane] = append(b.lanes[lane], k)
		}
	}
}

// lacks returns the lanes in which the book would take a notice.
func (b *book) lacks(k record.KeptOut) (voter int, lanes federation.Lanes) {
	voter, onRoll := b.roll.Index(k.Credential)
	if !onRoll || !b.manifest.TakesVoters() {
		return voter, 0
	}
	return voter, k.Lanes & b.box.Closed() & b.box.EntitledIn(voter) &^ (b.box.Spent(voter) | b.box.Listed(voter) | b.recorded[voter])
}

// Of returns the notices of a lane, in the order of the log. The slice is only ever appended to.
func (b *book) Of(lane int) []record.KeptOut { return b.lanes[lane] }

// Until returns when a closed lane takes its last notice.
func (b *book) Until(lane int) time.Time { return b.box.End(lane).At.Add(record.NoticeTime) }
