package shuffletest

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/cheat"
	"referendum/protocol"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle"
	"referendum/sig"
)

// A Config describes a batch. Only Federation and Voters must be given.
type Config struct {
	Federation *federationtest.Federation
	Office     int
	Voters     []int // indexes on the office's roll, by place
	Lanes      []int // referenda; default: all the office's
	Term       uint64
	Seed       uint64    // of all keys and tokens
	Memo       *sig.Memo // shared by the members
	// Keys, if set, are those of a real relay, and the batch can be played only as far as its request.
	Keys *shuffle.RunKeys
}

// A Batch is a run with all its parties, played one step at a time by the real
// code. Each step takes the places that drop out of it.
type Batch struct {
	Config
	Roster  *shuffle.Roster
	Run     *shuffle.Run
	Seats   []*Seat // by place
	Relay   *federation.Signer
	Secrets *shuffle.RunSecrets

	List    []byte // after Commit
	Request []byte // after Vector

	rand *rand.ChaCha8
}

// A Seat is one voter of a batch.
type Seat struct {
	*shuffle.Member
	Credential sig.PrivateKey
	Wants      federation.Lanes // default: all
	Choice     int              // in every referendum
	Secrets    []elgamal.Secret // for each of its lanes; drawn by Commit, unless given
	Ballots    []record.Ballot  // for each of its lanes, after Commit
	// Rewrite, if set, returns what to send instead of a frame, or nil to send nothing.
	Rewrite func(frame []byte) []byte

	batch *Batch
}

// First returns the roll indexes from 0 up to n.
func First(n int) []int {
	voters := make([]int, n)
	for i := range voters {
		voters[i] = i
	}
	return voters
}

// NewBatch has the office's first replica seat the voters, with keys from its first relay.
func NewBatch(c Config) *Batch {
	f, office := c.Federation, &c.Federation.Manifest.Offices[c.Office]
	if c.Lanes == nil {
		c.Lanes = office.Referenda
	}
	b := &Batch{Config: c, Relay: f.Signer(office.Relays[0].Office, office.Relays[0].Replica)}
	b.rand = rand.NewChaCha8(sig.Hash(f.Manifest.Hash, "test batch", fmt.Append(nil, c.Office, c.Seed, c.Voters)))
	pads, credentials := make([]sig.ExchangeKey, len(c.Voters)), make([]sig.PublicKey, len(c.Voters))
	for place, voter := range c.Voters {
		s := &Seat{Credential: f.Credentials[c.Office][voter].Key(), Wants: office.Lanes(), batch: b}
		s.Member = shuffle.NewMember(shuffle.MemberConfig{Manifest: f.Manifest, Office: c.Office, Credential: s.Credential, Rand: b.rand, Memo: c.Memo})
		b.Seats, pads[place], credentials[place] = append(b.Seats, s), s.Pad(), s.Credential.Public()
	}
	var keys shuffle.RunKeys
	keys, b.Secrets = shuffle.NewRunKeys(b.Relay, c.Office, b.rand)
	if c.Keys != nil {
		keys = *c.Keys
	}
	signer := f.Signer(c.Office, 0)
	b.Roster = shuffle.NewRoster(signer, c.Term, office.LanesOf(c.Lanes...), keys, pads)
	b.Run = shuffle.NewRun(signer, f.Rolls[c.Office], b.Roster, credentials)
	return b
}

// Cast is the seat's [shuffle.Caster].
func (s *Seat) Cast(run shuffle.RunID, referendum int) (sig.PublicKey, shuffle.Envelope) {
	b, m := s.batch, s.batch.Federation.Manifest
	if len(s.Secrets) == len(s.Ballots) {
		s.Secrets = append(s.Secrets, sig.Random(b.rand))
	}
	ballot := record.Encrypt(recordtest.Key(b.Federation, b.Office, referendum), run, referendum, s.Secrets[len(s.Ballots)], s.Choice)
	s.Ballots = append(s.Ballots, ballot)
	return ballot.Token, ballot.Envelope(m, b.Office, sig.NewSealer(b.rand, m.Offices[b.Office].Gateway))
}

// Cheat makes the seat commit an offence.
func (s *Seat) Cheat(offence shuffle.Offence) {
	c := cheat.New(s.batch.Federation.Manifest, s.batch.Office, s.Credential, offence)
	c.Incoming(protocol.Frame(protocol.KindInvitation, s.batch.Roster.Encode()))
	s.Rewrite = c.Outgoing
}

// sends returns the body of what the seat sends for a frame, or nil.
func (s *Seat) sends(frame []byte) []byte {
	if s.Rewrite != nil {
		frame = s.Rewrite(frame)
	}
	_, body := protocol.Split(frame)
	return body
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
	invitation := b.Roster.Encode()
	err := b.each(shuffle.AllPlaces(len(b.Seats)), absent, func(s *Seat, place int) error {
		body, err := s.Commit(invitation, s.Wants, s.Cast)
		if err != nil {
			return err
		}
		if body = s.sends(protocol.Frame(protocol.KindCommit, body)); body == nil {
			return nil
		}
		return b.Run.AddCommit(place, body)
	})
	if err == nil {
		b.List, err = b.Run.CloseCommits()
	}
	return err
}

// Vector plays the vector step.
func (b *Batch) Vector(absent ...int) error {
	err := b.each(b.Run.Committed(), absent, func(s *Seat, place int) error {
		body, err := s.Vector(b.List)
		if err != nil {
			return err
		}
		if body = s.sends(protocol.Vector{Next: b.Roster.Pads[place], Body: body}.Frame()); body == nil {
			return nil
		}
		sent, err := protocol.ParseVector(body)
		if err != nil {
			return err
		}
		return b.Run.AddVector(place, s.Wants, sent.Body)
	})
	if err == nil {
		b.Request, err = b.Run.CloseVectors()
	}
	return err
}

// Mix returns the relay's last answer. If it names spoilt deposits, the office
// sheds them and asks again.
func (b *Batch) Mix() (shuffle.Answer, error) {
	mix, err := shuffle.NewMix(b.Federation.Manifest, b.Office, b.Request)
	if err != nil {
		return shuffle.Answer{}, err
	}
	answer, err := mix.Answer(b.Relay, b.Secrets, b.rand)
	if err != nil || answer.Spoilt.Len() == 0 {
		return answer, err
	}
	if b.Request, err = b.Run.Shed(answer.Spoilt); err != nil {
		return shuffle.Answer{}, err
	}
	return b.Mix()
}

// An End is how a run ended: with the first three fields, or with evidence.
type End struct {
	Transcript []byte
	shuffle.Result
	Spare *shuffle.Spare

	Evidence []byte
}

// Play plays every step, with dropouts at the first two. The error of a jammed
// run is shuffle.ErrJammed.
func (b *Batch) Play(noCommit, noVector []int) (end End, err error) {
	if err := b.Commit(noCommit...); err != nil {
		return end, err
	}
	if err := b.Vector(noVector...); err != nil {
		return end, err
	}
	answer, err := b.Mix()
	if err != nil {
		return end, err
	}
	if answer.Jammed == nil {
		end.Transcript, end.Result, end.Spare, err = b.Run.Mixed(answer.Mixed)
		return end, err
	}
	if _, end.Evidence, err = b.Run.Jammed(answer.Jammed); err != nil {
		return end, err
	}
	return end, shuffle.ErrJammed
}

// Key returns a spare's key, as the batch's relay gives it.
func (b *Batch) Key(spare *shuffle.Spare) sig.Cipher {
	own := b.Relay.Key()
	key, _ := spare.Unwrap(b.Office, 0, new(own.Exchange()))
	return key
}
