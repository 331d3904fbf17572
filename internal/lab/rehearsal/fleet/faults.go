package fleet

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"

	"referendum/federation"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
)

// exposedOffices returns those whose connections a fault may touch.
func (f *Fleet) exposedOffices() map[int]bool {
	exposed := map[int]bool{}
	for number, fault := range f.Plan.Scenario.Faults {
		for _, office := range f.Plan.Scenario.Targets(number) {
			switch fault.Do {
			case scenario.CutUplink:
				exposed[office], exposed[f.Manifest.Offices[office].Parent] = true, true
			case scenario.Isolate, scenario.Slow:
				exposed[office] = true
			}
		}
	}
	return exposed
}

// Play begins and ends each fault at its time, until the last has ended or ctx
// does, and tells begun of each. Faults whose time has passed are left out, so
// that a machine that is started again does not repeat them.
func (f *Fleet) Play(ctx context.Context, begun func(history.Fault)) {
	concerned := f.concernedOffices()
	var playing sync.WaitGroup
	playing.Go(func() { f.maintain(ctx, begun) })
	for number, fault := range f.Plan.Scenario.Faults {
		for _, office := range f.targets(number) {
			if concerned[office] && fault.At >= f.startedAt && !fault.Do.IsMaintenance() {
				playing.Go(func() { f.play(ctx, number, office, begun) })
			}
		}
	}
	playing.Wait()
}

// targets returns the offices that a fault hits.
func (f *Fleet) targets(number int) []int {
	s := f.Plan.Scenario
	offices := s.Targets(number)
	for office := range s.Offices {
		if len(f.Plan.ReplicasOn(s.Faults[number].Machines, office)) > 0 {
			offices = append(offices, office)
		}
	}
	return offices
}

// awaitPower holds back a machine that is started again while the scenario has it off. So its power can
// really be cut, and its replicas still return on time, however long the rehearsal takes to make its plan.
func (c Config) awaitPower(ctx context.Context) {
	for _, fault := range c.Plan.Scenario.Faults {
		if slices.Contains(fault.Machines, c.Machine) && fault.At <= c.Clock.Now() {
			c.Clock.Await(ctx.Done(), fault.At+*fault.For)
		}
	}
}

// StandStill pauses all of this machine's replicas until some time.
func (f *Fleet) StandStill(ctx context.Context, until float64) {
	pause := &blow{Fault: scenario.Fault{Do: scenario.Pause}}
	for _, r := range f.replicas {
		f.check(r, r.strike(pause))
	}
	f.Clock.Await(ctx.Done(), until)
	for _, r := range f.replicas {
		f.check(r, r.heal(pause))
	}
}

// Revive starts an office again, from its disks, if the scenario has killed all of it for good.
func (f *Fleet) Revive(office int) { f.inOffice(office, (*replica).revive) }

// concernedOffices returns those whose faults this machine applies, or must
// know of to tell which of its voters met one.
func (f *Fleet) concernedOffices() map[int]bool {
	concerned := map[int]bool{}
	for id := range f.replicas {
		concerned[id.Office] = true
		for _, child := range f.Manifest.Offices[id.Office].Children {
			concerned[child] = true
		}
	}
	for office := range f.Manifest.Offices {
		if f.Plan.Visits(f.Machine, office) {
			concerned[office] = true
			for _, relay := range f.Manifest.Offices[office].Relays {
				concerned[relay.Office] = true
			}
		}
	}
	return concerned
}

func (f *Fleet) play(ctx context.Context, number, office int, begun func(history.Fault)) {
	fault := f.Plan.Scenario.Faults[number]
	if fault.Do == scenario.Rewind {
		// Who will lead is not known yet, so every replica's disk is copied.
		if !f.Clock.Await(ctx.Done(), *fault.CopyAt) {
			return
		}
		f.inOffice(office, func(r *replica) error { return r.copyDisk(number) })
		defer f.inOffice(office, func(r *replica) error { return os.RemoveAll(r.copyDir(number)) })
	}
	leader := 0
	if fault.Replicas != scenario.All {
		leader = f.leaderAt(ctx, office, fault.At)
	}
	if !f.Clock.Await(ctx.Done(), fault.At) {
		return
	}
	if f.awaitRebuilds(ctx, fault); ctx.Err() != nil {
		return
	}
	record := history.Fault{
		Number: number, Do: fault.Do, Office: office, From: f.Clock.Now(), To: history.Never,
		Replicas: f.Plan.Scenario.Victims(number, office, leader),
	}
	if fault.Do == scenario.PowerOff {
		record.Replicas = f.Plan.ReplicasOn(fault.Machines, office)
	}
	officials := map[scenario.Action]func(context.Context, int){scenario.DeclareFailed: f.declare, scenario.Recover: f.recoverSums, scenario.LeaveOut: f.leaveOut}
	if act := officials[fault.Do]; act != nil {
		record.Replicas, record.To = nil, record.From
		begun(record)
		act(ctx, office)
		return
	}
	if fault.For != nil {
		record.To = record.From + *fault.For
	}
	begun(record)
	f.inflict(ctx, fault, record)
}

func (f *Fleet) inflict(ctx context.Context, fault scenario.Fault, record history.Fault) {
	var victims sync.WaitGroup
	for id, cut := range f.struck(record) {
		if r := f.replicas[id]; r != nil {
			b := &blow{Fault: fault, number: record.Number, cut: cut}
			victims.Go(func() {
				f.check(r, r.strike(b))
				if fault.For != nil && f.Clock.Await(ctx.Done(), record.To) {
					f.check(r, r.heal(b))
				}
			})
		}
	}
	victims.Wait()
}

// struck returns the replicas whose state a fault changes, each with the
// addresses that it can no longer reach. Either end may have dialled a link,
// and only the end that dials knows the other's address, so an uplink is cut
// at both.
func (f *Fleet) struck(record history.Fault) map[federation.ReplicaID][]string {
	struck := map[federation.ReplicaID][]string{}
	parent := f.Manifest.Offices[record.Office].Parent
	for _, replica := range record.Replicas {
		below := federation.ReplicaID{Office: record.Office, Replica: replica}
		struck[below] = nil
		if record.Do != scenario.CutUplink || parent < 0 {
			continue
		}
		for i, upper := range f.Manifest.Offices[parent].Replicas {
			above := federation.ReplicaID{Office: parent, Replica: i}
			struck[below] = append(struck[below], upper.Address)
			struck[above] = append(struck[above], f.Manifest.Replica(below).Address)
		}
	}
	return struck
}

func (f *Fleet) inOffice(office int, do func(*replica) error) {
	for i := range f.Manifest.Offices[office].Replicas {
		if r := f.replicas[federation.ReplicaID{Office: office, Replica: i}]; r != nil {
			f.check(r, do(r))
		}
	}
}

func (f *Fleet) check(r *replica, err error) {
	if err != nil {
		f.Problem(fmt.Errorf("applying a fault to replica %s: %w", r.name, err))
	}
}

// leaderAt finds the replica that leads an office at a given time. Each machine
// finds it for itself, and stops asking just before that time: otherwise one
// could see the successor of the leader that another has killed, and kill it too.
func (f *Fleet) leaderAt(ctx context.Context, office int, at float64) int {
	const lead, round, margin, patience = 1.5, 0.25, 0.02, 5 // seconds
	leader := -1
	for from := at - lead; from < at-margin || leader < 0 && from < at+patience; from += round {
		if !f.Clock.Await(ctx.Done(), from) {
			break
		}
		// The first round has longer, since it opens the connections.
		until := max(from+round, at-lead/2) - margin
		if from >= at {
			until = from + 1
		}
		asking, cancel := context.WithDeadline(ctx, f.Clock.At(until))
		if found := f.askLeader(asking, office); found >= 0 {
			leader = found
		}
		cancel()
	}
	return max(leader, 0)
}

// askLeader returns the replica that says it leads in the highest term, or -1.
func (f *Fleet) askLeader(ctx context.Context, office int) int {
	terms := make([]uint64, len(f.Manifest.Offices[office].Replicas))
	var asking sync.WaitGroup
	for replica := range terms {
		asking.Go(func() {
			status, err := f.client.Status(ctx, federation.ReplicaID{Office: office, Replica: replica})
			if err == nil && status.Leader == replica {
				terms[replica] = status.Term
			}
		})
	}
	asking.Wait()
	if slices.Max(terms) == 0 {
		return -1
	}
	return slices.Index(terms, slices.Max(terms))
}
