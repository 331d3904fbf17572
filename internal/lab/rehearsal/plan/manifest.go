package plan

import (
	"encoding/json"
	"fmt"
	"time"

	"referendum/federation"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/internal/room"
	"referendum/merkle"
	"referendum/sig"
)

// RootsVersion is the version of the JSON form of [Roots].
const RootsVersion = 1

// Roots holds what the manifest says of each roll. With it, a machine need not
// make the rolls of offices that run elsewhere. It does not depend on the seed,
// the hosts or the start time.
type Roots struct {
	Version int             `json:"version"`
	Rolls   map[string]Root `json:"rolls"` // by office id
}

// A Root describes one roll.
type Root struct {
	Size int         `json:"size"`
	Hash merkle.Hash `json:"root"`
}

// Manifest freezes the manifest of a rehearsal whose voting opens at start.
func (p *Plan) Manifest(roots Roots, start time.Time) (*federation.Manifest, error) {
	s := p.Scenario
	draft := federation.Draft{Name: "Rehearsal", Mixing: federation.Mixing{
		Batch: s.Mixing.Batch, Floor: s.Mixing.Floor,
		Patience: scenario.Duration(s.Mixing.Patience), LastCall: scenario.Duration(s.Mixing.LastCall),
		Overtime: scenario.Duration(s.Mixing.Overtime),
	}}
	draft.Waivers = federation.SharedHosts // its few machines each play many offices
	for office, row := range s.Offices {
		root := roots.Rolls[row.ID]
		if root.Size != row.Electorate {
			return nil, fmt.Errorf("the roots were not prepared for this scenario: they give %s %d voters, not %d", row.ID, root.Size, row.Electorate)
		}
		draft.Offices = append(draft.Offices, p.draftOffice(office, root))
	}
	for _, q := range s.Referenda {
		draft.Referenda = append(draft.Referenda, federation.DraftReferendum{
			ID: q.ID, Question: q.Wording, District: q.District,
			Options: q.Options.Names, Rule: federation.DefaultRule(q.Options.Names),
			Opens: start.Add(scenario.Duration(q.Opens)), Closes: start.Add(scenario.Duration(q.Closes)),
		})
	}
	frozen, err := draft.Freeze(sig.NewKey(derive("organiser", "", 0)))
	if err != nil {
		return nil, fmt.Errorf("the scenario gives no valid manifest: %w", err)
	}
	return federation.ParseManifest(frozen)
}

func (p *Plan) draftOffice(office int, root Root) federation.DraftOffice {
	row := p.Scenario.Offices[office]
	draft := federation.DraftOffice{ID: row.ID, Name: row.Name, Operator: row.Operator, Exchange: Secrets(row.ID, 0).Exchange().Public}
	if row.Parent >= 0 {
		draft.Parent = p.Scenario.Offices[row.Parent].ID
	}
	for replica := range p.Scenario.Servers(office) {
		secrets := Secrets(row.ID, replica)
		address := p.address(federation.ReplicaID{Office: office, Replica: replica})
		draft.Replicas = append(draft.Replicas, federation.Replica{Address: address, Key: secrets.Key.Public()})
	}
	draft.Replicas, draft.Doors = draft.Replicas[:p.Scenario.Replicas], draft.Replicas[p.Scenario.Replicas:]
	if row.Municipal {
		if p.Scenario.Room != nil {
			draft.WaitingRoom = "http://" + p.RoomAddress() + "/" + room.FileName
		}
		draft.RollSize, draft.RollRoot = root.Size, root.Hash
		draft.Gateway = sig.NewExchange(Secrets(row.ID, 0).Gateway).Public
		return draft
	}
	for _, key := range Officials(row.ID) {
		draft.Officials = append(draft.Officials, key.Public())
	}
	return draft
}

// RoomAddress returns where the first machine serves the waiting room.
func (p *Plan) RoomAddress() string { return fmt.Sprint(p.Hosts[0].Name, ":", p.Hosts[0].Port-1) }

// ParseRoots reads Roots from JSON.
func ParseRoots(text []byte) (*Roots, error) {
	roots := new(Roots)
	if err := json.Unmarshal(text, roots); err != nil {
		return nil, fmt.Errorf("reading the roots: %w", err)
	}
	if roots.Version != RootsVersion {
		return nil, fmt.Errorf("roots of version %d, but this program reads version %d", roots.Version, RootsVersion)
	}
	return roots, nil
}
