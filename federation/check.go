package federation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"referendum/sig"
)

// ErrNoExchange means that an office's keys are too old for a new manifest.
var ErrNoExchange = errors.New("it has no exchange key, as entries made before release 0.7.0 have none: " +
	"run `referendum office` again for it, with the same officials and a new roll, and use the new entry and secrets")

// check applies every rule but those on relays, holders and keepers to a linked manifest.
func (m *Manifest) check() error {
	if err := CheckText("federation's name", m.Name, MaxNameBytes); err != nil {
		return err
	}
	if err := cmp.Or(m.Mixing.check(m.Version), m.Zone.check(), m.checkClasses(), checkWebAddress("second page", m.SecondPage)); err != nil {
		return err
	}
	if m.PaperFloor < 1 || m.PaperFloor > MaxPaperFloor {
		return fmt.Errorf("the floor for paper counts is %d, and must be from 1 to %d", m.PaperFloor, MaxPaperFloor)
	}
	if m.Waivers > AllWaivers {
		return errors.New("it has an unknown waiver")
	}
	for i := range m.Offices {
		if err := cmp.Or(m.Offices[i].check(m.Offices[i].Municipal()), m.checkCohorts(&m.Offices[i])); err != nil {
			return fmt.Errorf("office %s: %w", m.Offices[i].ID, err)
		}
		if m.Version >= KeysVersion && m.Offices[i].Exchange == (sig.ExchangeKey{}) {
			return fmt.Errorf("office %s: %w", m.Offices[i].ID, ErrNoExchange)
		}
		if m.Version >= LodgingVersion && !m.Offices[i].listsJoinedRoots() {
			return fmt.Errorf("office %s: a box that is shared, or has classes or test codes, must list the root of each roll in it, and no other any", m.Offices[i].ID)
		}
	}
	for i := range m.Questions() {
		ref := &m.Referenda[i]
		if err := cmp.Or(ref.check(m.Version), m.checkAreas(ref.Rule, ref.District)); err != nil {
			return fmt.Errorf("referendum %s: %w", ref.ID, err)
		}
		if err := m.checkFranchise(i); err != nil { // which needs sound areas
			return fmt.Errorf("referendum %s: %w", ref.ID, err)
		}
	}
	return cmp.Or(m.checkGroups(), m.checkTest(), m.checkEarlier(), m.checkReplicaKeys())
}

func (o *Office) check(municipal bool) error {
	if err := cmp.Or(CheckText("name", o.Name, MaxNameBytes), CheckNumber(o.Number), checkWebAddress("waiting room", o.WaitingRoom)); err != nil {
		return err
	}
	if o.Operator != "" {
		if err := CheckText("operator", o.Operator, MaxNameBytes); err != nil {
			return err
		}
	}
	if err := o.checkDoors(municipal); err != nil {
		return err
	}
	for _, replica := range o.Servers() {
		if err := CheckAddress(replica.Address); err != nil {
			return err
		}
	}
	switch {
	case len(o.Replicas) != 3 && len(o.Replicas) != MaxReplicas:
		return fmt.Errorf("it has %d replicas, and must have 3 or 5", len(o.Replicas))
	case len(o.Officials) > MaxOfficials || repeats(o.Officials):
		return fmt.Errorf("it must have at most %d officials, each with a key of their own", MaxOfficials)
	case !municipal && len(o.Officials) < OfficialsQuorum:
		return fmt.Errorf("it needs at least %d officials, or it could never record an office under it as failed", OfficialsQuorum)
	case municipal && o.Gateway == [32]byte{}:
		return errors.New("no office is under it, so it takes votes, but it has no gateway key")
	case municipal && max(o.Electorate, o.Reserve, o.TestCodes, o.RollSize()) > MaxRoll:
		return fmt.Errorf("its roll is over the limit of %d voters", MaxRoll)
	case o.Paper > o.Electorate:
		return errors.New("more of its voters are on paper than its roll has")
	}
	return o.checkPlaces(municipal)
}

func (o *Office) checkPlaces(municipal bool) error {
	if len(o.Places) > MaxPlaces || len(o.Places) > 0 && !municipal {
		return fmt.Errorf("only an office that takes votes can count other places, and at most %d", MaxPlaces)
	}
	left := o.Electorate
	for _, place := range o.Places {
		if err := cmp.Or(CheckText("name", place.Name, MaxNameBytes), CheckNumber(place.Number)); err != nil {
			return fmt.Errorf("place %s: %w", place.ID, err)
		}
		if place.Voters < 0 || uint64(place.Voters) > left {
			return errors.New("the places that it counts have more voters than its roll")
		}
		left -= uint64(place.Voters)
	}
	return nil
}

// JoinsRolls reports whether the office's replicas hold another roll than the one that it handed in; see [Manifest.JoinRolls].
func (o *Office) JoinsRolls() bool {
	return len(o.Places) > 0 || len(o.Cohorts) > 0 || o.Municipal() && o.TestCodes > 0
}

func (o *Office) listsJoinedRoots() bool {
	if !o.JoinsRolls() {
		return len(o.JoinedRoots) == 0
	}
	return len(o.JoinedRoots) == 1+len(o.Places)
}

func (ref *Referendum) check(version int) error {
	if err := cmp.Or(ref.checkWordings(version), CheckNumber(ref.Number), ref.checkTimes()); err != nil {
		return err
	}
	if ref.Level != "" && !slices.Contains(Levels, ref.Level) {
		return fmt.Errorf("its level %.40q is not one of %q", ref.Level, Levels)
	}
	return ref.Rule.check(version, len(ref.Options))
}

func (ref *Referendum) checkTimes() error {
	switch {
	case !inRange(ref.Opens) || !inRange(ref.Closes):
		return errors.New("its times must lie in the years 1970 to 2199")
	case ref.Closes.UnixMilli() <= ref.Opens.UnixMilli():
		return errors.New("it must open before it closes")
	case !ref.PaperCloses.IsZero() && (!inRange(ref.PaperCloses) || ref.PaperCloses.UnixMilli() < ref.Closes.UnixMilli()):
		return errors.New("its paper polls must not close before it closes online, nor after the year 2199")
	case !ref.PaperDeadline.IsZero() && (ref.PaperDeadline.UnixMilli() <= ref.Opens.UnixMilli() || ref.PaperDeadline.UnixMilli() >= ref.PaperCloses.UnixMilli()):
		return errors.New("its deadline for paper must be after it opens and before its paper polls close, which leaves the clerks time for the last cards")
	}
	return nil
}

// inRange keeps times to those whose nanoseconds fit in 64 bits.
func inRange(t time.Time) bool {
	year := t.UTC().Year()
	return 1970 <= year && year < 2200
}

// checkReplicaKeys makes sure that a key names one replica. Otherwise one
// server could sign as a majority, or be its own relay.
func (m *Manifest) checkReplicaKeys() error {
	owners := make(map[sig.PublicKey]int32, 3*len(m.Offices))
	for i := range m.Offices {
		for _, replica := range m.Offices[i].Servers() {
			if other, taken := owners[replica.Key]; taken {
				return fmt.Errorf("a replica of %s and one of %s have the same key", m.Offices[other].ID, m.Offices[i].ID)
			}
			owners[replica.Key] = int32(i)
		}
	}
	return nil
}

func (m *Manifest) checkRelays() error {
	for i := range m.Offices {
		office := &m.Offices[i]
		if office.Municipal() && len(office.Relays) < MinRelays {
			return fmt.Errorf("office %s: it needs %d relays, so the federation needs a second office to run them", office.ID, MinRelays)
		}
		// An office that relayed for itself would see both ends of every ballot.
		unfit := func(id ReplicaID) bool { return !m.HasReplica(id) || id.Office == i }
		if slices.ContainsFunc(office.Relays, unfit) || repeats(office.Relays) {
			return fmt.Errorf("office %s: its relays must be different replicas of other offices", office.ID)
		}
	}
	return nil
}

// repeats reports whether a short list holds an item twice.
func repeats[T comparable](items []T) bool {
	for i, item := range items {
		if slices.Contains(items[:i], item) {
			return true
		}
	}
	return false
}
