// Package federation describes who takes part in a vote: the signed manifest
// that all offices share, the rolls of eligible voters, the credentials that
// voters hold, and the statements that an office's replicas sign.
//
// The package does no I/O. docs/manifest.md gives its formats byte by byte.
package federation

import (
	"cmp"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"
	"time"

	"referendum/merkle"
	"referendum/sig"
)

// A ReplicaID names one replica by its place in the manifest.
type ReplicaID struct{ Office, Replica int }

// A Replica is one server process of an office.
type Replica struct {
	Address string        // host:port
	Key     sig.PublicKey // signs statements, and is the pinned TLS key
}

// An Office is one node of the federation's tree.
type Office struct {
	ID, Name   string
	Number     string // the official one, for exports; may be empty
	Operator   string // folded, from version 7; see [Operators]
	Parent     int    // -1 at the top
	Children   []int  // ascending, which is also the order of the office's slots
	Replicas   []Replica
	Officials  []sig.PublicKey // OfficialsQuorum of them can record a child as failed
	Exchange   sig.ExchangeKey // a dealer seals to it what the office is to know as a holder
	Keepers    []int           // the other offices that remember its log; see [Manifest.KeeperOffices]
	Electorate uint64          // the residents on its roll, or the sum beneath; a question has its own [Manifest.Electorate]
	TestCodes  uint64          // the same of the keys that can vote only in the manifest's test
	Referenda  []int           // those it holds a log or slots for, ascending

	// Only a municipal office has these.
	Reserve  uint64 // credentials that officials may issue in place of cancelled ones
	Paper    uint64 // those of the electorate who vote on paper from the start; see [NewPaperKey]
	RollRoot merkle.Hash
	Register uint64   // see [Label]; for a shared box the exclusive or of all, and zero if unknown
	Gateway  [32]byte // X25519 key to which envelopes are sealed, shared by its replicas
	Relays   []ReplicaID
	Holders  []int // see [Manifest.Holders]
	// KeepersRecord says that its six keepers are its [Manifest.Recorders], and not only its holders.
	KeepersRecord bool
	Doors         []Replica // added ones, which are no replicas
	Places        []Place   // the others that share its ballot box
	Cohorts       []Cohort
	// JoinedRoots are those of the rolls that were joined into its own: first the one that it handed in,
	// and then each place's. There are none without places, cohorts or test codes, or in manifests of versions 1 to 4.
	JoinedRoots []merkle.Hash
	// TownsHash fixes the town of each key, in an office that [Manifest.CommitsToTowns]. See [Roll.TownCommitments].
	TownsHash merkle.Hash
	// WaitingRoom is the web address at which its voters can wait while it is full. It may be empty.
	WaitingRoom string

	byClass  []uint64 // the parts of Electorate
	sections []Section
	testLane Lanes
}

// A Place is a municipality that is counted with a neighbour. Its voters are on
// that office's roll, and their codes start with the place's own id.
type Place struct {
	ID, Name string
	Voters   int    // its part of the office's electorate
	Number   string // the official one; may be empty
}

// Sharers lists all whose votes go into an office's box, itself first, each with
// its own voters. An office without a box has none.
func (o *Office) Sharers() []Place {
	if !o.Municipal() {
		return nil
	}
	own := Place{ID: o.ID, Name: o.Name, Voters: int(o.Electorate), Number: o.Number}
	for _, place := range o.Places {
		own.Voters -= place.Voters
	}
	return append([]Place{own}, o.Places...)
}

// PlaceIndex finds a folded id among [Office.Sharers], or returns -1.
func (o *Office) PlaceIndex(folded string) int {
	return slices.IndexFunc(o.Sharers(), func(p Place) bool { return FoldID(p.ID) == folded })
}

// FullName names the office and every place that it counts, as in "North + Isle".
// Results show this name, since their figures are those of all together.
func (o *Office) FullName() string {
	name := o.Name
	for _, place := range o.Places {
		name += " + " + place.Name
	}
	return name
}

// Municipal reports whether the office is a leaf: one that takes votes.
func (o *Office) Municipal() bool { return len(o.Children) == 0 }

// RollSize is the number of keys on a municipal office's roll: those of the
// electorate, of the reserve, and of the test codes, in that order.
func (o *Office) RollSize() uint64 { return o.Electorate + o.Reserve + o.TestCodes }

// Majority is the number of replicas that speak for the office.
func (o *Office) Majority() int { return len(o.Replicas)/2 + 1 }

// Slot returns the position of an office among o's children.
func (o *Office) Slot(child int) (int, bool) { return slices.BinarySearch(o.Children, child) }

// Holds reports whether the office takes part in a referendum.
func (o *Office) Holds(referendum int) bool {
	_, found := slices.BinarySearch(o.Referenda, referendum)
	return found
}

// A Referendum is one question put to the voters under one office.
type Referendum struct {
	ID            string
	Question      string // may have paragraphs; see [Wording.Paragraphs]
	District      int    // the office that publishes the final total
	Options       []string
	Opens, Closes time.Time
	PaperCloses   time.Time // when the paper polls close, if the vote says so; not before Closes
	Deadlines
	Rule Rule
	Franchise

	Number string // the official one, for exports; may be empty
	Level  string // one of [Levels], for exports; may be empty. A test has [TestID]

	Language     string // of Question and Options; may be empty if there is no translation
	Translations []Wording
}

// Levels are those of government, from the top, at which a question may be put. A region
// can run its part of a federal vote, so the tree does not always show a question's level.
var Levels = []string{"federal", "regional", "provincial", "municipal"}

// Mixing is the policy by which every municipal office forms batches.
type Mixing struct {
	Batch    int           // a batch starts at once with this many voters
	Floor    int           // no token is hidden among fewer
	Patience time.Duration // after this wait, a smaller batch starts
	LastCall time.Duration // whoever asks this long before a close is served
	// Overtime is how long after a close an office may go on serving its line: the
	// hard stop is the closing time plus Overtime. It is zero in manifests of
	// versions 1 and 2.
	Overtime time.Duration
	// Largest is the size of the largest batch that anyone accepts. It is MaxBatch in
	// manifests of versions 1 to 3.
	Largest int
}

// LastCallBefore returns the last call of a referendum that closes at some time.
func (x Mixing) LastCallBefore(closes time.Time) time.Time { return closes.Add(-x.LastCall) }

// leastLargest lets a line that is too long for one batch be split into two that
// can each lose a fifth of their voters.
func (x Mixing) leastLargest() int { return min(max(x.Batch, 2*x.Floor+x.Floor/2), MaxBatch) }

// withDefaults fills in the fields that a draft may leave zero.
func (x Mixing) withDefaults() Mixing {
	x.Overtime = cmp.Or(x.Overtime, DefaultMixing().Overtime)
	x.Largest = cmp.Or(x.Largest, min(max(x.Batch+x.Batch/5, x.leastLargest()), MaxBatch))
	return x
}

// DefaultMixing returns the policy to use unless there is a reason not to. It leaves Largest for [Draft.Freeze] to work
// out from the batch and the floor. An organiser's plan has defaults of its own for the patience and for last call.
func DefaultMixing() Mixing {
	return Mixing{Batch: 100, Floor: 30, Patience: 10 * time.Second, LastCall: 8 * time.Second, Overtime: 10 * time.Minute}
}

// A Manifest is all that the offices of a federation share. It comes from
// [ParseManifest], is checked, and must not be changed. It does learn amendments; see [Manifest.Amend].
type Manifest struct {
	Hash      [32]byte // SHA-256 of the whole file; every signature covers it
	Version   int
	Name      string
	Organiser sig.PublicKey
	Mixing    Mixing
	Zone      Zone
	Replaces  [32]byte // the hash of the manifest that this one corrects, or zero
	Offices   []Office
	Referenda []Referendum
	Top       int // the one office without a parent

	Classes    []Class
	Groups     []Group
	PaperFloor int // no count of fewer paper ballots is published
	// SecondPage is the web address at which voters can check their choice on a second device. It may be empty.
	SecondPage string
	// Earlier has the votes that this one follows or corrects, from version 6. See lineage.go.
	Earlier []EarlierVote
	Waivers Waivers

	amended     *amended
	onlyInForce bool // see [Manifest.InForce]
	signature   sig.Signature
	kept        [][]int        // for each office, those whose keeper it is
	offices     map[string]int // by folded id, its own or that of a place which it counts
	referenda   map[string]int // by folded id
}

// TakesVoters reports whether this release takes new voters under the manifest.
// An older vote still closes, seals and serves what it has.
func (m *Manifest) TakesVoters() bool { return m.Version >= LodgingVersion }

// HasPools reports whether each lane has a pool, in which a voter without company lodges a wrapped ballot.
// The keys, logs and seals of an older manifest have nothing of that.
func (m *Manifest) HasPools() bool { return m.Version >= LodgingVersion }

// OfficeIndex finds an office by its exact id.
func (m *Manifest) OfficeIndex(id string) (int, bool) {
	i, found := m.offices[FoldID(id)]
	return i, found && m.Offices[i].ID == id
}

// ReferendumIndex finds a referendum by its exact id.
func (m *Manifest) ReferendumIndex(id string) (int, bool) {
	i, found := m.referenda[FoldID(id)]
	return i, found && m.Referenda[i].ID == id
}

// HasOffice reports whether an index from outside names an office.
func (m *Manifest) HasOffice(office int) bool { return office >= 0 && office < len(m.Offices) }

// HasReplica reports whether an id from outside names a replica.
func (m *Manifest) HasReplica(id ReplicaID) bool {
	return m.HasOffice(id.Office) && id.Replica >= 0 && id.Replica < len(m.Offices[id.Office].Replicas)
}

// frozenServer is [Manifest.Replica] before any amendment.
func (m *Manifest) frozenServer(id ReplicaID) Replica {
	office := &m.Offices[id.Office]
	if id.Replica >= len(office.Replicas) {
		return office.Doors[id.Replica-len(office.Replicas)]
	}
	return office.Replicas[id.Replica]
}

// ReplicaName names a replica for people, as in "M0001/2".
func (m *Manifest) ReplicaName(id ReplicaID) string {
	return m.Offices[id.Office].ID + "/" + strconv.Itoa(id.Replica)
}

// FindReplica finds the replica, or the added door, that had a key when the manifest was frozen, by a scan of all of them.
func (m *Manifest) FindReplica(key sig.PublicKey) (ReplicaID, bool) {
	for office := range m.Offices {
		for i := range len(m.Offices[office].Replicas) + len(m.Offices[office].Doors) {
			if id := (ReplicaID{office, i}); m.frozenServer(id).Key == key {
				return id, true
			}
		}
	}
	return ReplicaID{}, false
}

// Covers reports whether office is district or lies beneath it.
func (m *Manifest) Covers(district, office int) bool {
	for office >= 0 && office != district {
		office = m.Offices[office].Parent
	}
	return office >= 0
}

// Ancestors lists the offices above one, from its parent to the top.
func (m *Manifest) Ancestors(office int) []int {
	var above []int
	for i := m.Offices[office].Parent; i >= 0; i = m.Offices[i].Parent {
		above = append(above, i)
	}
	return above
}

// Fingerprint returns the manifest's hash in a form that people can compare.
func (m *Manifest) Fingerprint() string { return Fingerprint(m.Hash) }

// Fingerprint spells the first half of a hash in groups that can be read over
// the telephone.
func Fingerprint(hash [32]byte) string {
	return strings.Join(groupsOfFour(hex.EncodeToString(hash[:16])), " ")
}

func groupsOfFour(text string) []string {
	groups := make([]string, 0, len(text)/4)
	for ; len(text) > 4; text = text[4:] {
		groups = append(groups, text[:4])
	}
	return append(groups, text)
}

// UnopenedAt returns the lanes of an office that open after some time. A ticket of that date does not count in them.
func (m *Manifest) UnopenedAt(office int, at time.Time) (lanes Lanes) {
	for lane, referendum := range m.Offices[office].Referenda {
		if at.UnixMilli() < m.Referenda[referendum].Opens.UnixMilli() {
			lanes |= Lane(lane)
		}
	}
	return lanes
}
