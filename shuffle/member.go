package shuffle

import (
	"io"
	"slices"

	"referendum/federation"
	"referendum/sig"
)

// A MemberConfig says who a member is.
type MemberConfig struct {
	Manifest   *federation.Manifest
	Office     int
	Credential sig.PrivateKey
	KeySet     sig.Digest // the hash of the keys to which its ballots are encrypted
	Rand       io.Reader  // a source of secrets that never fails
	Memo       *sig.Memo  // nil, unless many simulated voters share the process
	Engine     Engine     // may be nil
}

// Stakes are a voter's, by lane. It has none in a lane that it does not want.
type Stakes [federation.MaxLanes]*Stake

// A Member is one voter's side of one run. It answers one roster, so the office
// cannot get two answers to compare. A roster that it refuses leaves it as it was.
type Member struct {
	config MemberConfig
	pad    sig.Exchange
	stakes Stakes
	commitments
}

// NewMember makes a fresh pad key for some stakes, each of which has its envelope.
func NewMember(config MemberConfig, stakes Stakes) *Member {
	m := &Member{config: config, pad: sig.NewExchange(sig.Random(config.Rand)), stakes: stakes}
	config.Memo.Confide(&m.pad)
	for lane, stake := range stakes {
		if stake != nil {
			m.promised, m.points = m.promised|federation.Lane(lane), append(m.points, stake.commitment)
		}
	}
	return m
}

// Offer returns what the member asks for a position with.
func (m *Member) Offer() Offer {
	return Offer{m.pad.Public, m.promise(m.config.Manifest, m.config.Credential.Public())}
}

// A Seat is where a member has answered.
type Seat struct {
	Run      RunID
	Position int
	Lanes    federation.Lanes // in which it has a token
}

// Answer answers an invitation, in those of the wanted lanes that the run has. The
// caller has saved the member's tokens, because from now on the run can count them.
//
// It does not ask who its neighbours are. Invented ones could strip its pads, but
// the relay mixes only if the members are on the roll and a crowd in this very ring.
func (m *Member) Answer(invitation []byte, wanted federation.Lanes) ([]byte, Seat, error) {
	if slices.ContainsFunc(m.stakes[:], func(s *Stake) bool { return s != nil && s.shown }) {
		return nil, Seat{}, ErrOutOfTurn
	}
	c := &m.config
	roster, err := ParseRoster(c.Manifest, invitation, c.Memo)
	if err != nil {
		return nil, Seat{}, err
	}
	seat := Seat{roster.Run, slices.Index(roster.Pads, m.pad.Public), roster.Lanes & wanted & m.promised}
	if roster.Office() != c.Office || seat.Position < 0 || seat.Lanes == 0 {
		return nil, Seat{}, invalid("the roster has no position or no lane for this voter")
	}
	if roster.KeySet != c.KeySet {
		return nil, Seat{}, invalid("the roster names other keys than those that this voter was given")
	}
	for lane := range m.promised.All() {
		m.stakes[lane].shown = true
	}

	v := newVector(c.Manifest, roster.Lanes)
	var envelopes []Envelope
	for i, lane := range slices.Collect(roster.Lanes.All()) {
		if seat.Lanes.Has(lane) {
			copy(v.slip(i), m.stakes[lane].slip)
			envelopes = append(envelopes, m.stakes[lane].envelope)
		}
	}
	m.addPads(v, roster, seat.Position)
	d := newDeposit(c.Manifest, m.pad.Secret, envelopes)
	a := Answer{
		Run: seat.Run, Position: seat.Position, commitments: m.commitments, Lanes: seat.Lanes, Vector: v.encode(),
		Contents: d.contents(seat.Run), Deposit: d.seal(sig.NewSealer(c.Rand, roster.Key.Mix), seat.Run, seat.Position),
	}
	m.pad.Secret = [32]byte{}
	return a.Sign(c.Manifest, c.Office, &c.Credential), seat, nil
}

// addPads is most of what a voter computes while its batch waits.
func (m *Member) addPads(v *vector, roster *Roster, position int) {
	var others []int
	var keys []sig.ExchangeKey // a roster holds no weak one
	for _, other := range neighbours(position, roster.Size) {
		others, keys = append(others, other), append(keys, roster.Pads[other])
	}
	if m.config.Engine != nil && m.addPadsByEngine(v, roster.Run, position, others, keys) {
		return
	}
	for i, agreed := range m.config.Memo.AgreeAll(&m.pad, keys) {
		v.addPad(roster.Run, position, others[i], agreed)
	}
}
