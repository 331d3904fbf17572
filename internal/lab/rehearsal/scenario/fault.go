package scenario

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
)

// An Action is what a fault does.
type Action string

// The actions.
const (
	Kill          Action = "kill"
	PowerOff      Action = "power_off"
	Pause         Action = "pause"
	Wipe          Action = "wipe"
	Rewind        Action = "rewind"
	Isolate       Action = "isolate"
	CutUplink     Action = "cut_uplink"
	CutVoters     Action = "cut_voters"
	Slow          Action = "slow"
	Skew          Action = "skew"
	DeclareFailed Action = "declare_failed"
	Recover       Action = "recover"
	LeaveOut      Action = "leave_out"

	Upgrade         Action = "upgrade"
	Downgrade       Action = "downgrade"
	ReplaceKey      Action = "replace_key"
	Move            Action = "move"
	ReplaceOfficial Action = "replace_official"
)

var actions = []Action{Kill, PowerOff, Pause, Wipe, Rewind, Isolate, CutUplink, CutVoters, Slow, Skew, DeclareFailed, Recover, LeaveOut}

var maintenance = []Action{Upgrade, Downgrade, ReplaceKey, Move, ReplaceOfficial}

// IsMaintenance reports whether an action is planned work, which is no fault.
func (a Action) IsMaintenance() bool { return slices.Contains(maintenance, a) }

// Victims says which of an office's replicas a fault hits.
type Victims string

// The choices of victims.
const (
	Leader   Victims = "leader"
	Follower Victims = "follower"
	Majority Victims = "majority"
	All      Victims = "all"  // but for added doors
	Door     Victims = "door" // an added one
	Doors    Victims = "doors"
)

// A Fault is something that breaks at a given time.
type Fault struct {
	At       float64  `json:"at_s"`
	Do       Action   `json:"do"`
	Offices  Selector `json:"offices"`
	Replicas Victims  `json:"replicas"`
	Machines []int    `json:"machines"` // for PowerOff, in place of the two above: places in the host list
	For      *float64 `json:"for_s"`    // nil: for good
	CopyAt   *float64 `json:"copy_at_s"`
	DelayMS  float64  `json:"delay_ms"`
	By       float64  `json:"by_s"`
}

// A Selector picks offices by their ids, by an office above them, or at random
// from one level.
type Selector struct {
	ids   []string
	group group
}

type group struct {
	Under string  `json:"under"`
	Level string  `json:"level"`
	Share float64 `json:"share"`
}

// UnmarshalJSON reads an id, a list of ids or a group.
func (s *Selector) UnmarshalJSON(text []byte) error {
	*s = Selector{}
	switch {
	case bytes.HasPrefix(text, []byte("{")):
		s.group.Share = 1
		return decodeStrictly(text, &s.group)
	case bytes.HasPrefix(text, []byte("[")):
		return json.Unmarshal(text, &s.ids)
	}
	s.ids = []string{""}
	return json.Unmarshal(text, &s.ids[0])
}

func (s *Scenario) checkFault(f *Fault) error {
	if f.Replicas == "" {
		f.Replicas = All
	}
	switch {
	case !slices.Contains(actions, f.Do) && !f.Do.IsMaintenance():
		return fmt.Errorf("do must be one of %q", slices.Concat(actions, maintenance))
	case f.Do.IsMaintenance() && f.For != nil:
		return fmt.Errorf("%s takes as long as it needs, and no for_s", f.Do)
	case (f.Do == Upgrade || f.Do == Downgrade) && f.Replicas != All:
		return fmt.Errorf("%s goes through all replicas", f.Do)
	case !slices.Contains([]Victims{Leader, Follower, Majority, All, Door, Doors}, f.Replicas):
		return errors.New("replicas must be leader, follower, majority, all, door or doors")
	case (f.Replicas == Door || f.Replicas == Doors) && !slices.Contains([]Action{Kill, Pause, Isolate, Slow}, f.Do):
		return errors.New("a door can be killed, paused, isolated or slowed")
	case f.Do == CutVoters && f.Replicas != All:
		return errors.New("cut_voters cuts them off from all of an office")
	case !isTime(f.At) || f.For != nil && !isTime(*f.For):
		return errors.New("at_s and for_s must be from 0 to a day")
	case (f.Do == Rewind) != (f.CopyAt != nil) || f.CopyAt != nil && (*f.CopyAt < 0 || *f.CopyAt > f.At):
		return errors.New("rewind, and nothing else, takes a copy_at_s from 0 to at_s")
	case (f.Do == Slow) != (f.DelayMS != 0) || !isTime(f.DelayMS):
		return errors.New("slow, and nothing else, takes a positive delay_ms")
	case (f.Do == Skew) != (f.By != 0) || !isTime(math.Abs(f.By)):
		return errors.New("skew, and nothing else, takes a by_s of at most a day")
	case (f.Do == PowerOff) != (len(f.Machines) > 0):
		return errors.New("power_off, and nothing else, takes machines")
	case f.Do == PowerOff && (f.For == nil || f.Replicas != All || f.Offices.ids != nil || f.Offices.group != group{}):
		return errors.New("power_off needs a for_s, and takes neither offices nor replicas")
	case f.Do == PowerOff:
		return nil
	}
	return s.checkSelector(f.Offices)
}

func (s *Scenario) checkSelector(selector Selector) error {
	ids, group := selector.ids, selector.group
	if group.Under != "" {
		ids = []string{group.Under}
	}
	for _, id := range ids {
		if _, err := s.OfficeIndex(id); err != nil {
			return err
		}
	}
	switch {
	case len(ids) == 0 && group.Level == "":
		return errors.New("offices must be an id, a list of ids, or give under or level")
	case group.Level != "" && !slices.Contains(levels, group.Level):
		return fmt.Errorf("the level must be one of %q", levels)
	case !isShare(group.Share):
		return errors.New("the share must be from 0 to 1")
	}
	return nil
}

// Targets returns the offices that a fault hits, ascending. A share is rounded
// to the nearest number of offices, and hits at least one unless it is zero.
// It returns none for [PowerOff], whose offices depend on the plan.
func (s *Scenario) Targets(fault int) []int {
	selector := s.Faults[fault].Offices
	group := selector.group
	var targets []int
	for i, office := range s.Offices {
		switch {
		case selector.ids != nil && !slices.Contains(selector.ids, office.ID):
		case group.Under != "" && !s.Under(s.index[group.Under], i):
		case group.Level != "" && s.Level(i) != group.Level:
		default:
			targets = append(targets, i)
		}
	}
	if selector.ids != nil {
		return targets
	}
	wanted := group.Share * float64(len(targets))
	shuffle(s.stream(streamFault, fault, 0), targets)
	targets = targets[:int(max(math.Round(wanted), math.Ceil(min(wanted, 1))))]
	slices.Sort(targets)
	return targets
}

// Victims returns the replicas that a fault hits in an office with the given leader.
func (s *Scenario) Victims(fault, office, leader int) []int {
	var followers []int
	for replica := range s.Replicas {
		if replica != leader {
			followers = append(followers, replica)
		}
	}
	shuffle(s.stream(streamFault, fault, 1+office), followers)
	var doors []int
	for door := s.Replicas; door < s.Servers(office); door++ {
		doors = append(doors, door)
	}
	shuffle(s.stream(streamFault, fault, 1+office), doors)
	switch s.Faults[fault].Replicas {
	case Door:
		return doors[:min(len(doors), 1)]
	case Doors:
		return doors
	case Leader:
		return []int{leader}
	case Follower:
		return followers[:1]
	case Majority:
		return append(followers[:s.Replicas/2], leader)
	default:
		return append(followers, leader)
	}
}
