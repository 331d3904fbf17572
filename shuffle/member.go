package shuffle

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// A MemberConfig says who a member is.
type MemberConfig struct {
	Manifest   *federation.Manifest
	Office     int
	Credential sig.PrivateKey
	Rand       io.Reader // a source of secrets that never fails
	Memo       *sig.Memo // nil, unless many simulated voters share the process
}

// A Member is one voter's side of one run. It answers each step once, so the
// office cannot get two answers to compare. A message that it refuses leaves it
// as it was.
type Member struct {
	config MemberConfig
	pad    sig.Exchange

	// From its commit on.
	roster  *Roster
	place   int
	lanes   federation.Lanes
	seeds   map[int]Seed // by neighbour
	data    []byte       // nil once the vector has gone
	deposit *deposit
}

// NewMember makes a fresh pad key, which serves one run.
func NewMember(config MemberConfig) *Member {
	m := &Member{config: config, pad: sig.NewExchange(sig.Random(config.Rand))}
	config.Memo.Confide(&m.pad)
	return m
}

// Pad returns the key with which the member asks for a place.
func (m *Member) Pad() sig.ExchangeKey { return m.pad.Public }

// Seat returns where the member sits, once Commit has succeeded.
func (m *Member) Seat() Seat {
	return Seat{Run: m.roster.Run, Place: m.place, Relay: m.roster.Keys.By.Relay, Escrow: m.roster.Keys.Escrow}
}

// Lanes returns the lanes in which the member has a token, once Commit has succeeded.
func (m *Member) Lanes() federation.Lanes { return m.lanes }

// A Caster returns a token that has never been in a run, and the envelope of its ballot.
type Caster func(run RunID, referendum int) (token sig.PublicKey, envelope Envelope)

// Commit answers an invitation. The member takes part in those of the wanted
// lanes that the run has, and calls cast for each in turn.
//
// It does not ask who its neighbours are. Invented ones could strip its pads, but
// the relay mixes only if the members are on the roll and a crowd in this very ring.
func (m *Member) Commit(invitation []byte, wanted federation.Lanes, cast Caster) ([]byte, error) {
	if m.roster != nil {
		return nil, ErrOutOfTurn
	}
	c := &m.config
	roster, err := ParseRoster(c.Manifest, invitation, c.Memo)
	if err != nil {
		return nil, err
	}
	place := slices.Index(roster.Pads, m.pad.Public)
	if roster.Office() != c.Office || place < 0 || roster.Lanes&wanted == 0 {
		return nil, invalid("the roster has no place or no lane for this voter")
	}
	m.roster, m.place, m.lanes = roster, place, roster.Lanes&wanted

	vector := m.fill(cast)
	m.seeds = make(map[int]Seed, 2*reach)
	for _, other := range neighbours(place, roster.Size) {
		agreed, _ := c.Memo.Agree(&m.pad, roster.Pads[other]) // a roster holds no weak key
		m.seeds[other] = padSeed(roster.Run, place, other, agreed)
		vector.addPad(m.seeds[other], place, other)
	}
	m.data = vector.encode()

	escrow := sig.NewSealer(c.Rand, roster.Keys.Escrow).Seal(escrowContext(roster.Run, place, c.Credential.Public()), m.pad.Secret[:])
	commit := Commit{Run: roster.Run, Place: place, Escrow: Escrow(escrow)}
	commit.Bind(m.data)
	return commit.Sign(&c.Credential), nil
}

// fill makes the member's deposit, and returns its vector without pads.
func (m *Member) fill(cast Caster) *sum {
	run, office := m.roster.Run, &m.config.Manifest.Offices[m.config.Office]
	vector := newSum(m.roster.shape(run))
	var envelopes []Envelope
	for i, lane := range slices.Collect(m.roster.Lanes.All()) {
		if !m.lanes.Has(lane) {
			continue
		}
		token, envelope := cast(run, office.Referenda[lane])
		tag := TagIn(m.config.Manifest, m.config.Office, office.Referenda[lane], token)
		addPowers(vector.powers(i), elementOf(tag[:]))
		copy(vector.checksum(i), checksumOf(envelopeHash(run, lane, &envelope)))
		envelopes = append(envelopes, envelope)
	}
	m.deposit = newDeposit(run, m.lanes, sig.Random(m.config.Rand), envelopes)
	return vector
}

// Vector answers the list. The caller saves the member's seat and tokens before
// it sends the answer, because from then on the run can count its ballots.
func (m *Member) Vector(body []byte) ([]byte, error) {
	if m.data == nil {
		return nil, ErrOutOfTurn
	}
	c := &m.config
	l, err := m.checkList(body)
	if err != nil {
		return nil, err
	}
	v := Vector{
		Run: l.run, Place: m.place, List: l.digest(), Lanes: m.lanes, Data: m.data, Contents: m.deposit.contents(l.run),
		Deposit: m.deposit.seal(sig.NewSealer(c.Rand, m.roster.Keys.Mix), l.run, m.place),
	}
	for _, other := range l.committed.others().near(m.place) {
		v.Seeds = append(v.Seeds, m.seeds[other])
	}
	m.pad, m.seeds, m.data, m.deposit = sig.Exchange{}, nil, nil, nil
	return v.Sign(c.Manifest, c.Office, &c.Credential), nil
}

func (m *Member) checkList(body []byte) (list, error) {
	c, r := &m.config, wire.NewReader(body)
	signed := federation.ReadStatement(r)
	l, err := parseList(signed.Body)
	if err = cmp.Or(r.Done(), err); err != nil {
		return l, fmt.Errorf("reading a list: %w", err)
	}
	if l.run != m.roster.Run || l.committed.size != m.roster.Size || !l.committed.Has(m.place) {
		return l, invalid("the list is not for this member")
	}
	if err := checkStatement(c.Manifest, c.Office, purposeList, signed, c.Memo); err != nil {
		return l, err
	}
	// The answer gives up a seed for each neighbour who is not on the list, so
	// this is what stops a list from stripping the vector bare.
	return l, l.committed.CheckCrowd(c.Manifest.Mixing.Floor)
}

// A Seat is all that a voter must remember of a run in order to read its outcome.
// It holds no secret.
type Seat struct {
	Run    RunID
	Place  int
	Relay  int // position among the office's relays
	Escrow sig.ExchangeKey
}

// Append appends the seat.
func (s *Seat) Append(b []byte) []byte {
	return append(wire.AppendU8(wire.AppendU16(append(b, s.Run[:]...), s.Place), s.Relay), s.Escrow[:]...)
}

// ReadSeat reads what Append wrote.
func ReadSeat(r *wire.Reader) (s Seat) {
	r.Fill(s.Run[:])
	s.Place, s.Relay = r.U16(), r.U8()
	r.Fill(s.Escrow[:])
	return s
}

// Jammed reports whether secret is that of the run's escrow key. The relay gives
// it up only in place of a spare, so the member's deposit will never be opened.
func (s *Seat) Jammed(secret [32]byte) bool { return sig.NewExchange(secret).Public == s.Escrow }
