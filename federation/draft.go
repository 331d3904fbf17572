package federation

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"time"

	"referendum/merkle"
	"referendum/sig"
)

// A Draft is a manifest that is not frozen yet. Offices and referenda keep
// their places in it as their indexes.
type Draft struct {
	Name      string
	Mixing    Mixing         // a zero Overtime or Largest stands for the default
	Zone      *time.Location // in which people read the vote's times; may be nil
	Replaces  [32]byte
	Earlier   []EarlierVote
	Offices   []DraftOffice
	Referenda []DraftReferendum

	Classes    []Class
	Groups     []Group
	PaperFloor int // zero stands for the floor of Mixing
	SecondPage string
	Waivers    Waivers
}

// A DraftOffice is what an office sends in, and its place in the tree.
type DraftOffice struct {
	ID, Name  string
	Number    string
	Parent    string   // an id; empty at the top
	Operator  string   // decides its roles, as [Operators] says
	Providers []string // of its machines, where those are not the operator's own; no part of the manifest
	Replicas  []Replica
	Officials []sig.PublicKey // an office with children needs OfficialsQuorum
	Exchange  sig.ExchangeKey // that of [Secrets.Exchange]

	// Only for a municipal office.
	RollSize    int // without the reserve
	Reserve     int
	Paper       int
	TestCodes   int
	RollRoot    merkle.Hash
	Register    uint64
	Gateway     [32]byte
	Doors       []Replica
	Places      []Place // the roll must hold their voters too
	Cohorts     []Cohort
	JoinedRoots []merkle.Hash
	TownsHash   merkle.Hash
	WaitingRoom string
}

// Check applies the rules that an office must keep whatever the others are. It
// takes an office with a gateway key for a municipal one.
func (o DraftOffice) Check() error {
	if err := CheckID(o.ID); err != nil {
		return err
	}
	office := o.under(-1)
	if err := office.check(o.Gateway != [32]byte{}); err != nil {
		return fmt.Errorf("office %s: %w", o.ID, err)
	}
	return nil
}

func (o DraftOffice) under(parent int) Office {
	return Office{
		ID: o.ID, Name: o.Name, Parent: parent, Replicas: o.Replicas, Doors: o.Doors, Officials: o.Officials, Exchange: o.Exchange,
		Electorate: uint64(o.RollSize), Reserve: uint64(o.Reserve), RollRoot: o.RollRoot, Register: o.Register, Gateway: o.Gateway,
		Paper: uint64(o.Paper), TestCodes: uint64(o.TestCodes), Places: o.Places, Cohorts: o.Cohorts, JoinedRoots: o.JoinedRoots, Number: o.Number,
		TownsHash: o.TownsHash, WaitingRoom: o.WaitingRoom, Operator: o.Operator,
	}
}

// A DraftReferendum is a [Referendum] whose district is still an id.
type DraftReferendum struct {
	ID, Question  string
	District      string
	Options       []string
	Opens, Closes time.Time // kept to the millisecond
	PaperCloses   time.Time
	Deadlines
	Rule Rule
	Franchise
	Number, Level string

	Language     string
	Translations []Wording
}

// Freeze checks the draft, chooses relays, holders and keepers, and returns
// the signed file for [ParseManifest], of the newest version. Equal drafts and
// keys give equal files.
func (d *Draft) Freeze(organiser sig.PrivateKey) ([]byte, error) {
	m, err := d.Outline()
	if err != nil {
		return nil, err
	}
	m.Zone = zoneAround(d.Zone, m.Referenda) // whose times are now known to be in range
	if err := m.chooseRoles(); err != nil {
		return nil, err
	}
	if err := cmp.Or(m.Zone.check(), m.checkRelays()); err != nil {
		return nil, err
	}
	m.Organiser = organiser.Public()
	m.signature = organiser.Sign(manifestDigest(sha256.Sum256(m.encodeUnsigned())))
	frozen := m.Encode()
	if len(frozen) > MaxManifestBytes {
		return nil, fmt.Errorf("the manifest would be larger than %d bytes", MaxManifestBytes)
	}
	return frozen, nil
}

// Outline checks the draft, and returns as much of its manifest as says who votes on what. That is enough
// for [Manifest.JoinRolls], whose roots the draft needs before it is frozen.
func (d *Draft) Outline() (*Manifest, error) {
	m, err := d.resolve()
	if err != nil {
		return nil, err
	}
	if err := m.link(); err != nil {
		return nil, err
	}
	return m, m.check()
}

// resolve turns ids into indexes.
func (d *Draft) resolve() (*Manifest, error) {
	m := &Manifest{Version: Version, Name: d.Name, Mixing: d.Mixing.withDefaults(), Replaces: d.Replaces, Groups: d.Groups, Waivers: d.Waivers}
	m.Classes, m.PaperFloor, m.SecondPage = d.Classes, cmp.Or(d.PaperFloor, d.Mixing.Floor), d.SecondPage
	if m.Earlier = d.Earlier; d.Replaces != [32]byte{} {
		m.Earlier = m.Corrected()
	}
	index := make(map[string]int, len(d.Offices))
	for i, o := range d.Offices {
		index[o.ID] = i
	}
	for _, o := range d.Offices {
		parent, found := index[o.Parent]
		if o.Parent == "" {
			parent = -1
		} else if !found {
			return nil, fmt.Errorf("office %s: its parent %q is not among the offices", o.ID, o.Parent)
		}
		m.Offices = append(m.Offices, o.under(parent))
	}
	for _, ref := range d.Referenda {
		district, found := index[ref.District]
		if !found {
			return nil, fmt.Errorf("referendum %s: its district %q is not among the offices", ref.ID, ref.District)
		}
		m.Referenda = append(m.Referenda, ref.in(district))
	}
	return m, nil
}

func (ref DraftReferendum) in(district int) Referendum {
	ref.Rule.Majority = cmp.Or(ref.Rule.Majority, MoreThanHalf)
	return Referendum{
		ID: ref.ID, Question: ref.Question, District: district, Options: ref.Options,
		Opens: ref.Opens, Closes: ref.Closes, Rule: ref.Rule, Language: ref.Language, Translations: ref.Translations,
		PaperCloses: ref.PaperCloses, Deadlines: ref.Deadlines, Franchise: ref.Franchise, Number: ref.Number, Level: ref.Level,
	}
}
