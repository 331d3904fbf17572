package federation

import (
	"errors"
	"fmt"
	"slices"

	"referendum/wire"
)

// A manifest of version 6 declares its place among the federation's votes, in [Manifest.Earlier]:
//
//   - A first vote lists no earlier one.
//   - The next vote lists the one that it follows, and repeats none of its questions.
//   - A correction lists the vote that it replaces, and then every vote that that one corrects.
//
// Each question of a listed vote has a fate, which leads straight to this manifest. For example, if the first
// correction repeats "rail" as "train", and the second repeats "train" as "tram", the second says "tram" for both.

// MaxEarlierVotes is how often one vote can be corrected.
const MaxEarlierVotes = 64

// A Fate is what became of a question of an earlier vote.
type Fate int

// The fates.
const (
	Repeated Fate = iota + 1 // this vote puts it again, in whatever words, and its paper ballots stay good
	Dropped                  // it gets no result
	Finished                 // it gets its result under its own manifest
)

func (f Fate) String() string {
	return map[Fate]string{Repeated: "repeated", Dropped: "dropped", Finished: "finished"}[f]
}

// An EarlierVote is one that a manifest follows or corrects.
type EarlierVote struct {
	Hash [32]byte
	// Questions is empty for a vote of which only the hash is known, since a manifest of version 5 had replaced it.
	Questions []EarlierQuestion
}

// An EarlierQuestion is one question of an earlier vote.
type EarlierQuestion struct {
	ID   string // in that vote
	Fate Fate
	As   string // its id in this vote, if it is repeated
}

// Follows returns the hash of the vote that this one follows without correcting it, or zero.
func (m *Manifest) Follows() (hash [32]byte) {
	if m.Replaces == hash && len(m.Earlier) > 0 {
		return m.Earlier[0].Hash
	}
	return hash
}

// Corrected returns the votes that this one corrects, the latest first.
func (m *Manifest) Corrected() []EarlierVote {
	switch {
	case m.Replaces == [32]byte{}:
		return nil
	case len(m.Earlier) == 0: // as in version 5
		return []EarlierVote{{Hash: m.Replaces}}
	}
	return m.Earlier
}

func (m *Manifest) checkEarlier() error {
	corrects := m.Replaces != [32]byte{}
	switch {
	case m.Version < LineageVersion:
		return nil
	case len(m.Earlier) > MaxEarlierVotes:
		return fmt.Errorf("a vote can be corrected at most %d times", MaxEarlierVotes)
	case corrects && (len(m.Earlier) == 0 || m.Earlier[0].Hash != m.Replaces):
		return errors.New("its earlier votes must begin with the one that it replaces")
	case !corrects && len(m.Earlier) > 1:
		return errors.New("it can follow only one vote")
	}
	for i, vote := range m.Earlier {
		if vote.Hash == [32]byte{} || slices.ContainsFunc(m.Earlier[:i], func(other EarlierVote) bool { return other.Hash == vote.Hash }) {
			return errors.New("each of its earlier votes needs a hash of its own")
		}
		ids := map[string]bool{}
		for _, q := range vote.Questions {
			if err := m.checkFate(q, corrects); err != nil {
				return fmt.Errorf("the earlier question %.40q: %w", q.ID, err)
			}
			ids[q.ID] = true
		}
		if len(ids) != len(vote.Questions) {
			return errors.New("it gives an earlier question two fates")
		}
	}
	return nil
}

func (m *Manifest) checkFate(q EarlierQuestion, corrects bool) error {
	referendum, found := m.ReferendumIndex(q.As)
	switch {
	case q.Fate != Repeated && (q.Fate.String() == "" || q.As != ""):
		return errors.New("it must be either repeated, dropped or finished")
	case q.Fate == Repeated && !corrects:
		return errors.New("only a correction can repeat it")
	case q.Fate == Repeated && (!found || m.Referenda[referendum].IsTest()):
		return fmt.Errorf("it is repeated as %.40q, which is no question of this vote", q.As)
	}
	return CheckID(q.ID)
}

func appendEarlierVote(b []byte, vote EarlierVote) []byte {
	return wire.AppendList(append(b, vote.Hash[:]...), vote.Questions, func(b []byte, q EarlierQuestion) []byte {
		return appendText(wire.AppendU8(appendText(b, q.ID), int(q.Fate)), q.As)
	})
}

func readEarlierVote(r *wire.Reader) (vote EarlierVote) {
	r.Fill(vote.Hash[:])
	vote.Questions = wire.ReadList(r, MaxReferenda, func(r *wire.Reader) EarlierQuestion {
		return EarlierQuestion{ID: readText(r), Fate: Fate(r.U8()), As: readText(r)}
	})
	return vote
}
