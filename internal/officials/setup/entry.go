package setup

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"referendum/federation"
	"referendum/internal/base/plaintext"
	"referendum/merkle"
	"referendum/sig"
)

const (
	entrySuffix  = ".json"
	entryVersion = 4 // version 1 has no exchange key, and none before 4 has providers
	// oneVoteVersion is the first whose secrets were drawn for one vote. No earlier release can freeze such an entry,
	// and this one freezes no other. So the end of a vote is the end of all that its secrets have served.
	oneVoteVersion = 3
)

// ErrOldSecrets means that an office's secrets may serve no new vote.
var ErrOldSecrets = errors.New("its secrets are from an earlier release, and a vote of that release may still need them after this one's are destroyed: " +
	"the office runs `referendum secrets renew`, and uses the new directory and its entry")

// An entry is all that an office sends to the organiser. None of it is secret.
type entry struct {
	Version   int             `json:"version"`
	ID        string          `json:"id"`
	Name      string          `json:"name"`
	Parent    string          `json:"parent,omitempty"`
	Operator  string          `json:"operator,omitempty"`
	Providers []string        `json:"providers,omitempty"`
	Replicas  []entryReplica  `json:"replicas,omitempty"`
	Doors     []entryReplica  `json:"doors,omitempty"`
	Officials []sig.PublicKey `json:"officials,omitempty"`
	Exchange  sig.PublicKey   `json:"exchange,omitzero"` // an X25519 key, spelt like the others
	Voters    int             `json:"voters,omitzero"`
	Reserve   int             `json:"reserve,omitzero"`
	RollRoot  merkle.Hash     `json:"roll_root,omitzero"`
	Register  uint64          `json:"register,omitzero,string"`
	Gateway   sig.PublicKey   `json:"gateway,omitzero"` // an X25519 key too
}

type entryReplica struct {
	Address string        `json:"address"`
	Key     sig.PublicKey `json:"key"`
}

func encodeEntry(o federation.DraftOffice) ([]byte, error) {
	e := entry{
		Version: entryVersion, ID: o.ID, Name: o.Name, Parent: o.Parent, Officials: o.Officials, Exchange: o.Exchange,
		Voters: o.RollSize, Reserve: o.Reserve, RollRoot: o.RollRoot, Register: o.Register, Gateway: o.Gateway, Operator: o.Operator, Providers: o.Providers,
	}
	for _, replica := range o.Replicas {
		e.Replicas = append(e.Replicas, entryReplica(replica))
	}
	for _, door := range o.Doors {
		e.Doors = append(e.Doors, entryReplica(door))
	}
	text, err := json.MarshalIndent(e, "", "  ")
	return append(text, '\n'), err
}

func decodeEntry(file []byte) (e entry, _ error) {
	text, err := plaintext.ToUTF8(file)
	if err != nil {
		return e, fmt.Errorf("this is not an office's entry: %w", err)
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	switch err := decoder.Decode(&e); {
	case err != nil:
		return e, fmt.Errorf("this is not an office's entry, as `referendum office` writes it: %w", err)
	case decoder.More():
		return e, errors.New("something follows the office's entry: each needs a file of its own")
	case e.Version < 1 || e.Version > entryVersion:
		return e, fmt.Errorf("an entry of version %d, but this program reads up to version %d", e.Version, entryVersion)
	}
	return e, nil
}

func parseEntry(file []byte) (federation.DraftOffice, error) {
	e, err := decodeEntry(file)
	if err != nil {
		return federation.DraftOffice{}, err
	}
	o := federation.DraftOffice{
		ID: e.ID, Name: e.Name, Parent: e.Parent, Officials: e.Officials, Exchange: e.Exchange,
		RollSize: e.Voters, Reserve: e.Reserve, RollRoot: e.RollRoot, Register: e.Register, Gateway: e.Gateway, Operator: e.Operator, Providers: e.Providers,
	}
	for _, replica := range e.Replicas {
		o.Replicas = append(o.Replicas, federation.Replica(replica))
	}
	for _, door := range e.Doors {
		o.Doors = append(o.Doors, federation.Replica(door))
	}
	return o, checkEntry(o)
}

func takesVotes(o federation.DraftOffice) bool { return o.Gateway != [32]byte{} }

func hasRoll(o federation.DraftOffice) bool { return o.RollRoot != merkle.Hash{} }

// ReadEntry reads what one office sent in.
func ReadEntry(path string) (federation.DraftOffice, error) {
	return ParseFile(path, maxSmallFile, parseEntry)
}

// checkForOneVote refuses the sound entry in a file if its secrets may have served a vote of an earlier release.
func checkForOneVote(path string) error {
	e, err := ParseFile(path, maxSmallFile, decodeEntry)
	if err == nil && e.Version < oneVoteVersion && len(e.Replicas) > 0 {
		return fmt.Errorf("%s: %w", path, ErrOldSecrets)
	}
	return err
}

// readEntries reads every entry in a directory, and reports all that are faulty.
func readEntries(dir string) ([]federation.DraftOffice, error) {
	files, err := ListFiles(dir)
	if err != nil {
		return nil, err
	}
	var offices []federation.DraftOffice
	var faults []error
	for _, file := range files {
		office, err := ReadEntry(file)
		if err == nil {
			err = checkForOneVote(file)
		}
		offices, faults = append(offices, office), append(faults, err)
	}
	if len(offices) == 0 {
		return nil, fmt.Errorf("%s holds no office's entry", dir)
	}
	return offices, errors.Join(faults...)
}

// CheckEntry returns an error unless the manifest holds an office just as the
// office sent it in. The result is the office that takes its votes: itself, or
// the one that it is counted with. A roll that names the office stands in for any in its
// entry. For a shared box it needs every roll in that box.
func CheckEntry(m *federation.Manifest, sent federation.DraftOffice, rolls ...*federation.Roll) (int, error) {
	isSent := func(place federation.Place) bool { return place.ID == sent.ID }
	index := slices.IndexFunc(m.Offices, func(o federation.Office) bool { return o.ID == sent.ID || slices.ContainsFunc(o.Places, isSent) })
	if index < 0 {
		return 0, fmt.Errorf("the manifest has no office %q", sent.ID)
	}
	for _, roll := range rolls {
		if roll.Label().Office == federation.FoldID(sent.ID) {
			setRoll(&sent, roll)
		}
	}
	if takesVotes(sent) && !hasRoll(sent) {
		return 0, fmt.Errorf("%s takes votes, so give --roll with the roll that it handed in", sent.ID)
	}
	o := &m.Offices[index]
	frozen := federation.DraftOffice{ID: o.ID, Name: o.Name, Replicas: o.Replicas, Officials: o.Officials, Exchange: o.Exchange}
	if o.Municipal() {
		frozen.RollSize, frozen.Reserve, frozen.RollRoot, frozen.Gateway = int(o.Electorate), int(o.Reserve), o.RollRoot, o.Gateway
		frozen.Paper, frozen.Register, frozen.Doors = int(o.Paper), o.Register, append(frozen.Doors, o.Doors...)
	}
	if o.JoinsRolls() {
		if err := checkSharedRoll(m, index, sent, rolls); err != nil {
			return 0, err
		}
		if o.ID != sent.ID {
			frozen = sent // the keys of a place are not used
		}
		all := o.Sharers()
		own := all[slices.IndexFunc(all, isSent)]
		frozen.Name, frozen.RollSize, frozen.Reserve, frozen.RollRoot = own.Name, own.Voters, sent.Reserve, sent.RollRoot
		frozen.Paper, frozen.Register = sent.Paper, sent.Register
	}
	frozen.Operator, frozen.Providers = sent.Operator, sent.Providers
	if m.Version >= federation.SteadyVersion && o.ID == sent.ID {
		frozen.Operator = o.Operator
	}
	if frozen.Parent = ""; o.Parent >= 0 {
		frozen.Parent = m.Offices[o.Parent].ID
	}
	if frozen.RollRoot != sent.RollRoot {
		return 0, fmt.Errorf("the manifest holds another roll for %s: give --roll with the one that it handed in for this vote, or do not use this manifest", sent.ID)
	}
	if frozen.Exchange != sent.Exchange {
		return 0, fmt.Errorf("the manifest does not hold %s as it was sent in, but with other secrets: give the keys that were made for this vote, or do not use this manifest", sent.ID)
	}
	if !reflect.DeepEqual(frozen, sent) {
		return 0, fmt.Errorf("the manifest does not hold %s as it was sent in: do not use this manifest", sent.ID)
	}
	return index, nil
}

// checkSharedRoll makes sure that an office's roll is made of the given ones, of
// which one is the entry's.
func checkSharedRoll(m *federation.Manifest, office int, sent federation.DraftOffice, rolls []*federation.Roll) error {
	isSent := func(roll *federation.Roll) bool {
		return roll.Root() == sent.RollRoot && roll.Electorate() == sent.RollSize
	}
	if !slices.ContainsFunc(rolls, isSent) {
		return rollNeeded(sent.ID)
	}
	joined, err := m.JoinRolls(office, rolls...)
	if err != nil {
		return err
	}
	return cmp.Or(checkRoll(m, office, joined), CheckListed(m, rolls))
}

// OfficeOfRoll returns the office whose box a labelled roll votes in, if the manifest holds
// that roll. For a shared box it needs the other rolls in it, among which this one may be.
func OfficeOfRoll(m *federation.Manifest, own *federation.Roll, shared []*federation.Roll) (int, error) {
	office, err := BoxOfLabel(m, own.Label())
	if err != nil {
		return 0, err
	}
	others := slices.DeleteFunc(slices.Clone(shared), func(roll *federation.Roll) bool { return roll.Root() == own.Root() })
	joined, err := m.JoinRolls(office, append(others, own)...)
	if err != nil {
		return 0, err
	}
	return office, checkRoll(m, office, joined)
}

// BoxOfLabel returns the office in whose box a roll with that label votes.
func BoxOfLabel(m *federation.Manifest, label federation.Label) (int, error) {
	office := slices.IndexFunc(m.Offices, func(o federation.Office) bool { return o.PlaceIndex(label.Office) >= 0 })
	if office < 0 {
		return 0, fmt.Errorf("the roll is that of %s, which takes no votes in this manifest", label.Office)
	}
	return office, nil
}

// JoinBox returns the roll that those of one box make together. The caller checks that it is the right office's.
func JoinBox(m *federation.Manifest, rolls []*federation.Roll) (_ *federation.Roll, err error) {
	office := m.Top // which has no cohorts, like the boxes of the releases whose rolls had no labels
	if label := rolls[0].Label(); label.Office != "" {
		if office, err = BoxOfLabel(m, label); err != nil {
			return nil, err
		}
	}
	return m.JoinRolls(office, rolls...)
}

// FindOffice returns the index of an office whose id a person gave.
func FindOffice(m *federation.Manifest, id string) (int, error) {
	index, found := m.OfficeIndex(id)
	if found {
		return index, nil
	}
	for _, office := range m.Offices {
		if slices.ContainsFunc(office.Places, func(p federation.Place) bool { return p.ID == id }) {
			return 0, fmt.Errorf("%s shares the ballot box of the office %s: name that office", id, office.ID)
		}
	}
	return 0, fmt.Errorf("the manifest has no office %q", id)
}
