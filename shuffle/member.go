package shuffle

import (
	"fmt"
	"io"
	"time"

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

// A stage is how far a member has come. The values are part of its saved state.
type stage int

const (
	fresh stage = iota
	joined
	committed
	sent     // its vector may be with the office
	answered // it has seen the run's one status
	issued   // it may cast, and will never open its keys
	burnt    // it may open its keys, and will never cast
)

// A Member is one voter's side of one run. It answers each step once, so the
// office cannot get two answers to compare. A message that it refuses leaves it
// as it was, except where ErrLeftOut says that its tokens are lost.
type Member struct {
	config MemberConfig
	stage  stage

	padSecret element
	pad, mail sig.Exchange
	join      Join

	header Header
	shape  shape
	place  int
	tags   []Tag // by lane
	list   list
	named  Places // the members, according to the status

	// These are not saved, so a member that restarts returns no shares.
	links []link // by slot
	data  []byte
}

// A link is what a member keeps of one neighbour.
type link struct {
	place  int
	seed   Seed
	mail   [32]byte   // what the two mail keys agree on
	sealed shareBlock // the share that the neighbour dealt
}

// NewMember makes fresh keys for one join.
func NewMember(config MemberConfig) *Member {
	m := &Member{config: config}
	random := sig.Random(config.Rand)
	m.padSecret = elementOf(random[:])
	m.pad, m.mail = padKey(config.Credential.Public(), m.padSecret), sig.NewExchange(sig.Random(config.Rand))
	config.Memo.Confide(&m.pad)
	config.Memo.Confide(&m.mail)
	return m
}

// Run returns the run that the member was invited to. It and the next three
// methods answer once Commit has succeeded.
func (m *Member) Run() RunID { return m.shape.run }

// Lanes returns the run's referenda.
func (m *Member) Lanes() []int { return m.header.Lanes }

// Pace returns the office's hint of the slowest member's round trip.
func (m *Member) Pace() time.Duration { return m.header.Pace }

// Place returns the member's place in the ring.
func (m *Member) Place() int { return m.place }

// Join returns the member's one join.
func (m *Member) Join(term uint64, nonce [8]byte) ([]byte, error) {
	if m.stage != fresh {
		return nil, ErrOutOfTurn
	}
	c := &m.config
	m.join = Join{Credential: c.Credential.Public(), Pad: m.pad.Public, Mail: m.mail.Public, Term: term, Nonce: nonce}
	digest := m.join.digest(c.Manifest, c.Office)
	m.join.Signature = c.Credential.Sign(digest)
	if c.Memo != nil {
		// Its neighbours will all make this check, when a batch is waiting for them.
		c.Memo.Verify(m.join.Credential, digest, m.join.Signature)
	}
	m.stage = joined
	return m.join.Encode(), nil
}

// Commit answers an invitation. For each lane in turn it calls newToken, which
// must return a key that has never been in a run.
func (m *Member) Commit(invitation []byte, newToken func(referendum int) sig.PublicKey) ([]byte, error) {
	if m.stage != joined {
		return nil, ErrOutOfTurn
	}
	v, err := checkInvitation(&m.config, &m.join, invitation)
	if err != nil {
		return nil, err
	}
	m.header, m.shape, m.place = v.Header, v.shape(m.config.Manifest, m.config.Office), v.place
	m.agree(v.neighbours)

	vector := newSum(m.shape)
	for lane, referendum := range m.header.Lanes {
		m.tags = append(m.tags, TagOf(m.Run(), referendum, newToken(referendum)))
		addPowers(vector.lane(lane), elementOf(m.tags[lane][:]))
	}
	for _, l := range m.links {
		vector.addPad(l.seed, m.place, l.place)
	}
	m.data = appendElements(vector.stream[:0], vector.elements)

	commit := Commit{Run: m.Run(), Place: m.place, Shares: m.deal()}
	commit.Bind(m.data)
	m.stage = committed
	return commit.Sign(&m.config.Credential), nil
}

// agree works out the member's links. No agreement fails, since readJoin
// refuses weak keys.
func (m *Member) agree(joins []Join) {
	m.links = make([]link, len(joins))
	for slot, other := range neighbours(m.place, m.shape.size) {
		pad, _ := m.config.Memo.Agree(&m.pad, joins[slot].Pad)
		mail, _ := m.config.Memo.Agree(&m.mail, joins[slot].Mail)
		m.links[slot] = link{place: other, seed: padSeed(m.Run(), m.place, other, pad), mail: mail}
	}
}

func (m *Member) deal() []DealtShare {
	coefficients := [threshold]element{m.padSecret}
	for i := 1; i < threshold; i++ {
		random := sig.Random(m.config.Rand)
		coefficients[i] = elementOf(random[:])
	}
	dealt := make([]DealtShare, len(m.links))
	for slot, l := range m.links {
		s := evaluate(&coefficients, slot)
		s.value.append(dealt[slot].Sealed[:0])
		dealt[slot] = DealtShare{maskShare(dealt[slot].Sealed, m.Run(), m.place, l.place, l.mail), s.hash(m.Run(), m.place)}
	}
	return dealt
}

// Vector answers the list. The caller saves the member and its tokens before it
// sends the answer, because from then on the run can spend its entitlements.
func (m *Member) Vector(body []byte) ([]byte, error) {
	if m.stage != committed {
		return nil, ErrOutOfTurn
	}
	l, sealed, err := m.checkList(body)
	if err != nil {
		return nil, err
	}
	v := Vector{Run: m.Run(), Place: m.place, List: l.digest(), Data: m.data}
	for slot := range m.links {
		if link := &m.links[slot]; l.committed.Has(link.place) {
			link.sealed, sealed = shareBlock(sealed), sealed[elementSize:]
		} else {
			v.Seeds = append(v.Seeds, link.seed)
		}
	}
	m.list, m.data, m.stage = l, nil, sent
	return v.Sign(&m.config.Credential), nil
}

// checkList returns the list in body, and the shares dealt to the member.
func (m *Member) checkList(body []byte) (l list, sealed []byte, err error) {
	r := wire.NewReader(body)
	signed := federation.ReadStatement(r)
	if l, err = parseList(signed.Body); err != nil {
		return l, nil, fmt.Errorf("reading a list: %w", err)
	}
	sealed = r.Rest()
	if l.run != m.Run() || l.committed.size != m.shape.size || !l.committed.Has(m.place) ||
		len(sealed) != l.committed.around(m.place)*elementSize {
		return l, nil, invalid("the list is not for this member")
	}
	if err := checkStatement(m.config.Manifest, m.config.Office, purposeList, signed, m.config.Memo); err != nil {
		return l, nil, err
	}
	// The answer gives up a seed for each neighbour who is not on the list, so
	// this is what stops a list from stripping the vector bare.
	return l, sealed, l.committed.CheckCrowd(m.config.Manifest.Mixing.Floor)
}

// Shares answers a status with the member's shares of its missing neighbours'
// keys, for the relay only, or with nil if it has none. The same status may come
// again. If it names the member itself, the error is ErrLeftOut.
func (m *Member) Shares(body []byte) ([]byte, error) {
	if m.stage != sent && m.stage != answered {
		return nil, ErrOutOfTurn
	}
	s, err := checkStatus(m.config.Manifest, m.config.Office, body, m.config.Memo)
	if err != nil {
		return nil, err
	}
	if s.run != m.Run() {
		return nil, invalid("the status is of another run")
	}
	if !s.members.Has(m.place) {
		// Its pad key is about to be public, and its vector may still arrive.
		m.burn()
		return nil, ErrLeftOut
	}
	if err := m.checkMissing(s); err != nil {
		return nil, err
	}
	m.named, m.stage = s.members, answered
	var answer []byte
	for _, l := range m.links {
		if m.list.committed.Has(l.place) && !s.members.Has(l.place) {
			answer = openShare(l.sealed, m.Run(), l.place, m.place, 0, l.mail).value.append(answer)
		}
	}
	if answer == nil {
		return nil, nil
	}
	return append(wire.AppendU16(nil, m.place), answer...), nil
}

// checkMissing returns an error unless s follows from the list that the member
// signed, and agrees with any status before it. Statuses that each left a crowd
// could together name all of somebody's neighbours.
func (m *Member) checkMissing(s *status) error {
	accounted := s.members
	for _, d := range s.missing {
		accounted.add(d.place)
	}
	if s.list != m.list.digest() || accounted != m.list.committed {
		return invalid("the status is of another list")
	}
	if m.stage == answered && s.members != m.named {
		return invalid("the office signed two statuses for one run")
	}
	return nil
}

// Issued takes the members and polynomials of an outcome that a majority of the
// office signed. If it returns nil, the member may cast its tokens, and forgets
// the keys that could unmask them.
func (m *Member) Issued(members Places, polynomials []Polynomial) error {
	switch {
	case m.stage < sent:
		return ErrOutOfTurn
	case m.stage == burnt || !members.Has(m.place):
		m.burn()
		return ErrLeftOut
	case !members.within(m.list.committed) || len(polynomials) != len(m.tags):
		return invalid("the outcome does not follow from the list")
	case m.stage == answered && members != m.named:
		return invalid("the outcome names other members than the status did")
	}
	if err := members.CheckCrowd(m.config.Manifest.Mixing.Floor); err != nil {
		return err
	}
	for lane, p := range polynomials {
		if p.Degree() != members.Len() || !p.IsRoot(m.tags[lane]) {
			return invalid("the outcome does not hold this member's token")
		}
	}
	m.padSecret, m.pad, m.mail, m.links, m.stage = element{}, sig.Exchange{}, sig.Exchange{}, nil, issued
	return nil
}

// Opening gives up the member's keys, and with them its tokens. Call it only
// for an outcome, signed by a majority, that voids the run for blame; and before
// sending the result, save the member and drop the tokens, both for good.
func (m *Member) Opening() ([]byte, error) {
	if m.stage < sent || m.stage == issued {
		return nil, ErrOutOfTurn
	}
	m.burn()
	return opening{m.place, m.padSecret, m.mail.Secret}.append(nil), nil
}

func (m *Member) burn() {
	clear(m.tags)
	m.links, m.stage = nil, burnt
}
