// Package federationtest builds a whole federation in memory, with everybody's
// secrets, from a short description and a seed. It is for tests and
// simulations: whoever knows the seed knows every key.
package federationtest

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/sig"
)

// The times of a referendum that names none.
var (
	Opens  = time.Date(2030, 3, 3, 8, 0, 0, 0, time.UTC)
	Closes = Opens.Add(12 * time.Hour)
)

const officialsPerParent = federation.OfficialsQuorum + 1

// A Spec describes a federation. Only Offices must be given.
type Spec struct {
	Seed    uint64
	Version int      // of the manifest; default the latest
	Offices []Office // their places here are their indexes in the manifest
	// Referenda defaults to one, "federal". In each, an empty District means the
	// top office, no Options means yes, no and blank, and zero times and a zero
	// Rule mean Opens, Closes and federation.DefaultRule.
	Referenda   []federation.DraftReferendum
	Groups      []federation.Group
	Test        Test
	Replicas    int                               // of each office; default 3
	Mixing      federation.Mixing                 // default federation.DefaultMixing
	Zone        *time.Location                    // default none
	Replaces    [32]byte                          // the hash of a manifest that this one corrects
	Earlier     []federation.EarlierVote          // what became of the questions of that one, or of one that it follows
	Classes     []federation.Class                // with any, each municipal office needs Cohorts
	PaperFloor  int                               // default the floor of Mixing
	WaitingRoom string                            // of every municipal office; default none
	Address     func(federation.ReplicaID) string // default: names under .invalid
}

// An Office is one office of a Spec. It is municipal if no other names it as
// its parent.
type Office struct {
	ID, Parent string
	Voters     int
	Reserve    int
	Paper      int                // those of Voters who have a paper key, and whose credential is of no use
	Doors      int                // their secrets follow those of the replicas
	Officials  int                // by default three at a parent, and none at a municipal office
	Places     []federation.Place // their voters are among Voters, with codes of the office itself
	// PaperOfPlace is how many of the paper keys belong to each of Places. The office itself has the others.
	PaperOfPlace int
	// Cohorts, if any, give Voters, Reserve, Paper and the voters of each place, who then have that place's codes.
	Cohorts []federation.Cohort
	Number  string
}

// Flat describes one municipal office for each roll size, M0, M1 and so on,
// with those indexes, and after them their parent, TOP.
func Flat(voters ...int) Spec {
	var spec Spec
	for i, count := range voters {
		spec.Offices = append(spec.Offices, Office{ID: fmt.Sprint("M", i), Parent: "TOP", Voters: count})
	}
	spec.Offices = append(spec.Offices, Office{ID: "TOP"})
	return spec
}

// Tree describes an even tree. TOP has index 0 and fanout[0] children, O-0, O-1
// and so on, each of which has fanout[1], O-0-0 and so on, level by level. Every
// leaf has the same number of voters.
func Tree(voters int, fanout ...int) Spec {
	offices := []Office{{ID: "TOP"}}
	levelStart := 0
	for _, children := range fanout {
		level := offices[levelStart:]
		levelStart = len(offices)
		digits := len(fmt.Sprint(children - 1)) // O-10 and O-1-0 would fold alike
		for _, parent := range level {
			prefix := parent.ID
			if parent.Parent == "" {
				prefix = "O"
			}
			for i := range children {
				offices = append(offices, Office{ID: fmt.Sprintf("%s-%0*d", prefix, digits, i), Parent: parent.ID})
			}
		}
	}
	for i := levelStart; i < len(offices); i++ {
		offices[i].Voters = voters
	}
	return Spec{Offices: offices}
}

// A Federation is a frozen manifest and all that its parties keep to
// themselves. The outer index of every slice is the office.
type Federation struct {
	Manifest  *federation.Manifest
	Frozen    []byte           // the manifest's file
	Draft     federation.Draft // what was frozen
	Organiser sig.PrivateKey

	Secrets     [][]federation.Secrets
	Officials   [][]sig.PrivateKey        // three at each parent
	Rolls       []*federation.Roll        // nil at a parent
	Credentials [][]federation.Credential // in the order of the roll
}

// New builds a federation, the same for the same spec. It panics if the spec
// breaks a rule of the manifest.
func New(spec Spec) *Federation {
	f := &Federation{Draft: federation.Draft{Name: "Test Federation", Groups: spec.Groups, Mixing: cmp.Or(spec.Mixing, federation.DefaultMixing())}}
	f.Draft.Zone, f.Draft.Replaces, f.Draft.Classes, f.Draft.PaperFloor = spec.Zone, spec.Replaces, spec.Classes, spec.PaperFloor
	f.Draft.Earlier = spec.Earlier
	random := rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, "federationtest ", spec.Seed)))
	f.Organiser = sig.NewKey(sig.Random(random))
	parents := make(map[string]bool)
	for _, office := range spec.Offices {
		parents[office.Parent] = true
	}
	for i, office := range spec.Offices {
		f.addOffice(spec, i, parents[office.ID], random)
	}
	referenda := spec.Referenda
	if len(referenda) == 0 {
		referenda = []federation.DraftReferendum{{ID: "federal"}}
	}
	top := slices.IndexFunc(spec.Offices, func(o Office) bool { return o.Parent == "" })
	for _, ref := range referenda {
		f.Draft.Referenda = append(f.Draft.Referenda, withDefaults(ref, spec.Offices[top].ID))
	}
	f.enrolCohorts(random)
	f.addTest(spec.Test, spec.Offices[top].ID, random)
	for i := range f.Draft.Offices {
		if f.Rolls[i] != nil {
			f.Draft.Offices[i].WaitingRoom = spec.WaitingRoom
		}
	}
	f.Frozen = must.Get(f.Draft.Freeze(f.Organiser))
	f.Manifest = must.Get(federation.ParseManifest(f.Frozen))
	if spec.Version != 0 {
		MakeOlder(f.Manifest, spec.Version)
		f.Frozen = SignAnew(f.Organiser, f.Manifest.Encode())
		f.Manifest = must.Get(federation.ParseManifest(f.Frozen))
	}
	return f
}

// MakeOlder gives a manifest another version. Before version 6, an office's keepers were its first three and its parent.
func MakeOlder(m *federation.Manifest, version int) {
	m.Version = version
	for i := range m.Offices {
		if o := &m.Offices[i]; version < federation.LineageVersion && len(o.Keepers) > federation.MaxHolders {
			others := slices.DeleteFunc(slices.Clone(o.Keepers[federation.MaxHolders:]), func(keeper int) bool { return keeper != o.Parent })
			o.Keepers, o.KeepersRecord = append(o.Keepers[:federation.MaxHolders], others...), false
		}
	}
}

// SignAnew replaces the signature of a manifest's file, as an organiser could
// who used another program or an earlier release.
func SignAnew(organiser sig.PrivateKey, frozen []byte) []byte {
	unsigned := frozen[:max(len(frozen)-len(sig.Signature{}), 0)]
	signature := organiser.Sign(sig.Hash(sha256.Sum256(unsigned), "manifest"))
	return slices.Concat(unsigned, signature[:])
}

func (f *Federation) addOffice(spec Spec, index int, parent bool, random *rand.ChaCha8) {
	office := spec.Offices[index]
	draft := federation.DraftOffice{ID: office.ID, Name: "Office " + office.ID, Parent: office.Parent, Places: office.Places, Number: office.Number}
	gateway := sig.NewExchange(sig.Random(random))
	secrets := make([]federation.Secrets, cmp.Or(spec.Replicas, 3)+office.Doors)
	for i := range secrets {
		secrets[i] = federation.Secrets{Key: sig.NewKey(sig.Random(random)), Gateway: gateway.Secret, Shared: sha256.Sum256(gateway.Secret[:])}
		address := fmt.Sprintf("replica%d.office%d.invalid:7100", i, index)
		if spec.Address != nil {
			address = spec.Address(federation.ReplicaID{Office: index, Replica: i})
		}
		if server := (federation.Replica{Address: address, Key: secrets[i].Key.Public()}); i < len(secrets)-office.Doors {
			draft.Replicas = append(draft.Replicas, server)
		} else {
			draft.Doors, secrets[i] = append(draft.Doors, server), federation.Secrets{Key: secrets[i].Key}
		}
	}
	draft.Exchange = secrets[0].Exchange().Public
	var (
		officials   []sig.PrivateKey
		roll        *federation.Roll
		credentials []federation.Credential
	)
	if parent {
		office.Officials = cmp.Or(office.Officials, officialsPerParent)
	}
	for range office.Officials {
		key := sig.NewKey(sig.Random(random))
		officials, draft.Officials = append(officials, key), append(draft.Officials, key.Public())
	}
	if len(office.Cohorts) > 0 {
		draft.Gateway = gateway.Public
		countCohorts(&draft, office.Cohorts)
	} else if !parent {
		roll, credentials = newRoll(office, random)
		draft.RollSize, draft.Reserve, draft.RollRoot, draft.Gateway = roll.Electorate(), roll.Reserve(), roll.Root(), gateway.Public
		draft.Paper = roll.Paper()
		if handedIn := splitRoll(roll, office); handedIn != nil {
			roll = roll.WithTowns(handedIn)
			draft.TownsHash = roll.TownsHash()
			for _, part := range handedIn {
				draft.JoinedRoots = append(draft.JoinedRoots, part.Root())
			}
		}
	}
	f.Draft.Offices = append(f.Draft.Offices, draft)
	f.Secrets, f.Officials = append(f.Secrets, secrets), append(f.Officials, officials)
	f.Rolls, f.Credentials = append(f.Rolls, roll), append(f.Credentials, credentials)
}

func newRoll(office Office, random *rand.ChaCha8) (*federation.Roll, []federation.Credential) {
	drawn := make([]federation.Credential, office.Voters+office.Reserve)
	for i := range drawn {
		drawn[i] = must.Get(federation.NewCredential(office.ID, random))
	}
	keys := federation.PublicKeys(drawn)
	for i := range office.Paper {
		keys[i] = federation.NewPaperKey(random)
	}
	roll := must.Get(federation.NewRoll(keys[:office.Voters], keys[office.Voters:]...))
	ordered := make([]federation.Credential, len(drawn))
	for i, key := range keys {
		place, _ := roll.Index(key)
		ordered[place] = drawn[i]
	}
	return roll, ordered
}

// splitRoll returns the rolls that could have been handed in for a shared box. The office's own has the reserve.
func splitRoll(roll *federation.Roll, office Office) (handedIn []*federation.Roll) {
	if len(office.Places) == 0 {
		return nil
	}
	var online, paper, reserve []sig.PublicKey
	for i := range roll.Electorate() + roll.Reserve() {
		switch {
		case i >= roll.Electorate():
			reserve = append(reserve, roll.Key(i))
		case roll.OnPaper(i):
			paper = append(paper, roll.Key(i))
		default:
			online = append(online, roll.Key(i))
		}
	}
	for _, place := range office.Places {
		others := place.Voters - office.PaperOfPlace
		handedIn = append(handedIn, must.Get(federation.NewRoll(slices.Concat(online[:others], paper[:office.PaperOfPlace]))))
		online, paper = online[others:], paper[office.PaperOfPlace:]
	}
	return slices.Insert(handedIn, 0, must.Get(federation.NewRoll(slices.Concat(online, paper), reserve...)))
}

func withDefaults(ref federation.DraftReferendum, top string) federation.DraftReferendum {
	ref.Question = cmp.Or(ref.Question, "Do you approve of "+ref.ID+"?")
	ref.District = cmp.Or(ref.District, top)
	ref.Opens, ref.Closes = cmp.Or(ref.Opens, Opens), cmp.Or(ref.Closes, Closes)
	if ref.Options == nil {
		ref.Options = []string{"yes", "no", "blank"}
	}
	if reflect.ValueOf(ref.Rule).IsZero() {
		ref.Rule = federation.DefaultRule(ref.Options)
	}
	return ref
}

// Office returns the index of the office with an id, and panics if there is none.
func (f *Federation) Office(id string) int {
	office, found := f.Manifest.OfficeIndex(id)
	if !found {
		panic("federationtest: no office " + id)
	}
	return office
}

// Signer returns the signer of one replica.
func (f *Federation) Signer(office, replica int) *federation.Signer {
	id := federation.ReplicaID{Office: office, Replica: replica}
	return federation.NewSigner(f.Manifest, id, f.Secrets[office][replica].Key)
}

// Majority returns a statement signed by the smallest majority of an office.
func (f *Federation) Majority(office int, purpose sig.Purpose, body []byte) federation.Statement {
	s := federation.Statement{Office: office, Body: body}
	for replica := range f.Manifest.Offices[office].Majority() {
		s.Signatures = append(s.Signatures, f.Signer(office, replica).Statement(purpose, body).Signatures...)
	}
	return s
}
