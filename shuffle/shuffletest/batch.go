package shuffletest

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// A Config describes a batch. Only Federation and Voters must be given.
type Config struct {
	Federation *federationtest.Federation
	Office     int
	Voters     []int // indexes on the office's roll
	Lanes      []int // default: all the office's referenda
	Term       uint64
	Seed       uint64    // of the members' keys and tokens
	Memo       *sig.Memo // shared by the members
}

// A Batch is a run with all its parties, played one step at a time by the real
// code. Each step takes the places that drop out of it.
type Batch struct {
	Config
	Roster *shuffle.Roster
	Run    *shuffle.Run
	Seats  []*Seat // by place

	Lists  [][]byte // by place, after Commit
	Status []byte   // after Vector, if anybody is missing
}

// A Seat is one voter of a batch.
type Seat struct {
	*shuffle.Member
	Credential sig.PrivateKey
	Tokens     []record.TokenKey // by lane, after Commit
	Invitation []byte
	// Rewrite, if set, returns what to send instead of a frame on the named leg,
	// or nil to send nothing.
	Rewrite func(frame []byte) []byte

	manifest *federation.Manifest
	rand     *rand.ChaCha8
}

// First returns the roll indexes from 0 up to n.
func First(n int) []int {
	voters := make([]int, n)
	for i := range voters {
		voters[i] = i
	}
	return voters
}

// NewBatch has the voters join, and the office's first replica seat them.
func NewBatch(c Config) (*Batch, error) {
	f := c.Federation
	if c.Lanes == nil {
		c.Lanes = f.Manifest.Offices[c.Office].Referenda
	}
	seats, joins := map[sig.PublicKey]*Seat{}, make([]shuffle.Join, len(c.Voters))
	for i, voter := range c.Voters {
		s := &Seat{Credential: f.Credentials[c.Office][voter].Key(), manifest: f.Manifest}
		s.rand = rand.NewChaCha8(sig.Hash(s.Credential.Public(), "test seat", fmt.Append(nil, c.Seed)))
		s.Member = shuffle.NewMember(shuffle.MemberConfig{
			Manifest: f.Manifest, Office: c.Office, Credential: s.Credential, Rand: s.rand, Memo: c.Memo,
		})
		body, err := s.Join(c.Term, [8]byte{})
		if err != nil {
			return nil, err
		}
		if joins[i], err = shuffle.ParseJoin(body); err != nil {
			return nil, err
		}
		seats[joins[i].Credential] = s
	}
	signer := f.Signer(c.Office, 0)
	roster, err := shuffle.NewRoster(signer, c.Term, c.Lanes, 0, joins)
	if err != nil {
		return nil, err
	}
	invitations, err := roster.Invitations(f.Rolls[c.Office])
	if err != nil {
		return nil, err
	}
	b := &Batch{Config: c, Roster: roster, Run: shuffle.NewRun(signer, roster)}
	for place, join := range roster.Joins {
		b.Seats = append(b.Seats, seats[join.Credential])
		b.Seats[place].Invitation = invitations.For(place)
	}
	return b, nil
}

// NewToken makes and keeps the seat's token for the next lane.
func (s *Seat) NewToken(referendum int) sig.PublicKey {
	token := record.NewTokenKey(s.manifest, s.Run(), referendum, sig.Random(s.rand))
	s.Tokens = append(s.Tokens, token)
	return token.Public()
}

// Cheat makes the seat commit an offence.
func (s *Seat) Cheat(offence shuffle.Offence) {
	cheat := NewCheat(s.Credential, offence)
	cheat.Incoming(protocol.Frame(protocol.KindInvitation, s.Invitation))
	s.Rewrite = cheat.Outgoing
}

// send passes a body to add, as the seat rewrites it.
func (s *Seat) send(kind protocol.Kind, body []byte, add func(place int, body []byte) error) error {
	if s.Rewrite != nil {
		if _, body = protocol.Split(s.Rewrite(protocol.Frame(kind, body))); len(body) == 0 {
			return nil
		}
	}
	return add(s.Place(), body)
}

// each calls do for the seats in places that are not absent.
func (b *Batch) each(places shuffle.Places, absent []int, do func(*Seat, int) error) error {
	for place := range places.All() {
		if slices.Contains(absent, place) {
			continue
		}
		if err := do(b.Seats[place], place); err != nil {
			return fmt.Errorf("place %d: %w", place, err)
		}
	}
	return nil
}

// Commit plays the commit step.
func (b *Batch) Commit(absent ...int) error {
	err := b.each(shuffle.AllPlaces(len(b.Seats)), absent, func(s *Seat, _ int) error {
		body, err := s.Commit(s.Invitation, s.NewToken)
		if err != nil {
			return err
		}
		return s.send(protocol.KindCommit, body, b.Run.AddCommit)
	})
	if err == nil {
		b.Lists, err = b.Run.CloseCommits()
	}
	return err
}

// Vector plays the vector step.
func (b *Batch) Vector(absent ...int) error {
	err := b.each(shuffle.AllPlaces(len(b.Seats)), absent, func(s *Seat, place int) error {
		if b.Lists[place] == nil {
			return nil
		}
		body, err := s.Vector(b.Lists[place])
		if err != nil {
			return err
		}
		return s.send(protocol.KindVector, body, b.Run.AddVector)
	})
	if err == nil {
		b.Status, err = b.Run.CloseVectors()
	}
	return err
}

// Recover has the members return shares to a relay, and the relay the keys to the office.
func (b *Batch) Recover(absent ...int) error {
	if b.Status == nil {
		return nil
	}
	recovery, err := shuffle.NewRecovery(b.Federation.Manifest, b.Office, b.Status)
	if err != nil {
		return err
	}
	return b.each(b.Run.Members(), absent, func(s *Seat, _ int) error {
		body, err := s.Shares(b.Status)
		if body == nil {
			return err
		}
		keys, err := recovery.AddShares(body)
		for _, key := range keys {
			err = cmp.Or(err, b.Run.AddKey(key))
		}
		return err
	})
}

// Decode returns the run's transcript and result.
func (b *Batch) Decode() ([]byte, shuffle.Result, error) {
	return b.Run.Decode(b.Federation.Rolls[b.Office])
}

// Play plays every step up to Decode, with dropouts at the first two.
func (b *Batch) Play(noCommit, noVector []int) ([]byte, shuffle.Result, error) {
	if err := b.Commit(noCommit...); err != nil {
		return nil, shuffle.Result{}, err
	}
	if err := b.Vector(noVector...); err != nil {
		return nil, shuffle.Result{}, err
	}
	if err := b.Recover(); err != nil {
		return nil, shuffle.Result{}, err
	}
	return b.Decode()
}

// Open has the members of a jammed run open their keys, and returns the evidence.
func (b *Batch) Open(silent ...int) ([]byte, error) {
	err := b.each(b.Run.Members(), silent, func(s *Seat, _ int) error {
		opening, err := s.Opening()
		if err != nil {
			return err
		}
		return b.Run.AddOpening(opening)
	})
	return b.Run.Evidence(), err
}
