package shuffletest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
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
	Voters     []int // indexes on the office's roll, by position
	Lanes      []int // referenda; default: all the office's
	Term       uint64
	Seed       uint64    // of all keys and tokens
	Memo       *sig.Memo // shared by the members
	// Key, if set, is that of a real relay, and the batch can be played only as far as its request.
	Key *shuffle.RunKey
}

// A Batch is a run with all its parties, played one step at a time by the real
// code. A step first takes those before it, if they are yet to be taken.
type Batch struct {
	Config
	Seats  []*Seat // by position
	Relay  *federation.Signer
	Secret *shuffle.RunSecret
	KeySet sig.Digest // as the roster names it, and the members expect

	Draft   *shuffle.Draft // after Join
	Run     *shuffle.Run   // after Invite
	Request []byte         // after Answer

	key  shuffle.RunKey
	keys *record.KeySet
	rand *rand.ChaCha8
}

// A Seat is one voter of a batch.
type Seat struct {
	Credential sig.PrivateKey
	Wants      federation.Lanes // default: all of the run's
	Choice     int              // in every referendum

	// After Prepare.
	Stakes  shuffle.Stakes
	Secrets []elgamal.Secret // for each of its lanes; drawn unless given
	Ballots []record.Ballot  // the same; they name their run once the seat has answered
	// After Join.
	*shuffle.Member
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

// NewBatch returns voters who have yet to join at the office's first replica, which
// has a key from its first relay.
func NewBatch(c Config) *Batch {
	f, office := c.Federation, &c.Federation.Manifest.Offices[c.Office]
	if c.Lanes == nil {
		c.Lanes = office.Referenda
	}
	b := &Batch{Config: c, Relay: f.Signer(office.Relays[0].Office, office.Relays[0].Replica), keys: recordtest.KeySet(f, c.Office)}
	b.KeySet = b.keys.Hash()
	b.rand = rand.NewChaCha8(sig.Hash(f.Manifest.Hash, "test batch", fmt.Append(nil, c.Office, c.Seed, c.Voters, c.Lanes, c.Term)))
	for _, voter := range c.Voters {
		b.Seats = append(b.Seats, &Seat{Credential: f.Credentials[c.Office][voter].Key(), Wants: office.LanesOf(c.Lanes...), batch: b})
	}
	if b.key, b.Secret = shuffle.NewRunKey(b.Relay, c.Office, b.rand); c.Key != nil {
		b.key = *c.Key
	}
	return b
}

// Prepare makes the seat's ballots and stakes.
func (s *Seat) Prepare() {
	if s.Ballots != nil {
		return
	}
	b, m := s.batch, s.batch.Federation.Manifest
	office := &m.Offices[b.Office]
	for lane := range s.Wants.All() {
		if len(s.Secrets) == len(s.Ballots) {
			s.Secrets = append(s.Secrets, sig.Random(b.rand))
		}
		referendum := office.Referenda[lane]
		ballot := record.Encrypt(b.keys.Key(referendum), shuffle.RunID{}, referendum, s.Secrets[len(s.Ballots)], s.Choice)
		s.Ballots, s.Stakes[lane] = append(s.Ballots, ballot), shuffle.NewStake(m, ballot.Tag(m, b.Office), b.rand, b.Memo)
		s.Stakes[lane].Enclose(ballot.Envelope(m, b.Office, sig.NewSealer(b.rand, office.Gateway)))
	}
}

// Join has the seat promise its stakes as they are now.
func (s *Seat) Join() {
	s.Prepare()
	b := s.batch
	s.Member = shuffle.NewMember(shuffle.MemberConfig{
		Manifest: b.Federation.Manifest, Office: b.Office, Credential: s.Credential, KeySet: b.KeySet, Rand: b.rand, Memo: b.Memo,
	}, s.Stakes)
}

// Cheat makes the seat commit an offence.
func (s *Seat) Cheat(offence shuffle.Offence) {
	s.Rewrite = cheat.New(s.batch.Federation.Manifest, s.batch.Office, s.Credential, offence).Outgoing
}

// Join has every seat join that has not, and drafts the roster.
func (b *Batch) Join() *shuffle.Draft {
	if b.Draft == nil {
		b.Draft = &shuffle.Draft{Term: b.Term, Lanes: b.Federation.Manifest.Offices[b.Office].LanesOf(b.Lanes...), Key: b.key, KeySet: b.KeySet}
		for _, s := range b.Seats {
			if s.Member == nil {
				s.Join()
			}
			b.Draft.Offers, b.Draft.Credentials = append(b.Draft.Offers, s.Offer()), append(b.Draft.Credentials, s.Credential.Public())
		}
		b.Draft.Replacements = b.replacements()
	}
	return b.Draft
}

// replacements has officials issue each seat of the reserve, by an order that no office has seen.
func (b *Batch) replacements() map[sig.PublicKey]federation.Replacement {
	f, proofs := b.Federation, map[sig.PublicKey]federation.Replacement{}
	for _, voter := range b.Voters {
		if roll := f.Rolls[b.Office]; f.Manifest.Offices[b.Office].IsSpare(voter) {
			c := record.Cancellation{Credential: sig.Random(b.rand), Cause: record.Lost, Replacement: roll.Key(voter)}
			proofs[c.Replacement] = recordtest.Signed(f, must.Get(record.NewCancellation(f.Manifest, b.Office, c))).Replacement()
		}
	}
	return proofs
}

// Invite starts the run, and returns its roster.
func (b *Batch) Invite() *shuffle.Roster {
	if b.Run == nil {
		b.Run = shuffle.NewRun(b.Federation.Signer(b.Office, 0), b.Federation.Rolls[b.Office], b.Join())
	}
	return b.Run.Roster()
}

// Answer has all but some positions answer, and closes the run.
func (b *Batch) Answer(absent ...int) (err error) {
	invitation := b.Invite().Encode()
	for position, s := range b.Seats {
		if slices.Contains(absent, position) {
			continue
		}
		if err := b.answer(s, position, invitation); err != nil {
			return fmt.Errorf("position %d: %w", position, err)
		}
	}
	b.Request, err = b.Run.Close()
	return err
}

func (b *Batch) answer(s *Seat, position int, invitation []byte) error {
	body, seat, err := s.Answer(invitation, s.Wants)
	if err != nil {
		return err
	}
	for i := range s.Ballots {
		s.Ballots[i].Run = seat.Run
	}
	frame := protocol.Answer{Body: body}.Frame()
	if s.Rewrite != nil {
		if frame = s.Rewrite(frame); frame == nil {
			return nil
		}
	}
	sent, err := protocol.ParseAnswer(frame[1:])
	if err != nil {
		return err
	}
	return b.Run.Add(position, s.Wants, sent.Body)
}

// Unpad has the relay reply to the request, and returns its pads. If it names spoilt
// deposits, the office sheds them and asks again.
func (b *Batch) Unpad() ([]byte, error) {
	mix, err := shuffle.NewMix(b.Federation.Manifest, b.Office, b.Request)
	if err != nil {
		return nil, err
	}
	reply, err := mix.Reply(b.Secret)
	if err != nil || reply.Spoilt.Len() == 0 {
		return reply.Pads, err
	}
	if b.Request, err = b.Run.Shed(reply.Spoilt); err != nil {
		return nil, err
	}
	return b.Unpad()
}

// A Final is a relay's final reply. One of its fields is set.
type Final struct{ Mixed, Jammed []byte }

// Mix returns the final reply that the office asks for.
func (b *Batch) Mix() (final Final, err error) {
	pads, err := b.Unpad()
	if err != nil {
		return final, err
	}
	sums, err := b.Run.Unpad(pads)
	if errors.Is(err, shuffle.ErrJammed) {
		final.Jammed, err = b.Secret.Openings()
	} else if err == nil {
		final.Mixed, err = b.Secret.Envelopes(b.Relay, sums)
	}
	return final, err
}

// An End is how a run ended: with an issue, or with evidence.
type End struct {
	shuffle.Issue
	Evidence []byte
}

// Play plays every step, with some positions absent. The error of a jammed run is shuffle.ErrJammed.
func (b *Batch) Play(absent ...int) (end End, err error) {
	if err := b.Answer(absent...); err != nil {
		return end, err
	}
	reply, err := b.Mix()
	if err != nil {
		return end, err
	}
	if reply.Jammed != nil {
		if _, end.Evidence, err = b.Run.Jammed(reply.Jammed); err != nil {
			return end, err
		}
		return end, shuffle.ErrJammed
	}
	issue, err := b.Run.Mixed(reply.Mixed)
	if err != nil {
		return end, err
	}
	return End{Issue: *issue}, nil
}
