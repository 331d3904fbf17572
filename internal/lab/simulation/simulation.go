// Package simulation runs a whole federation, real offices and real voters, in
// a [world.World], and checks the promises after every step.
//
// It is for tests, and no command imports it. A seed that fails is replayed,
// with its faults and logs, by
//
//	go test ./internal/lab/simulation -run TestStorm$ -seeds 1234 -trace
package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/bulk"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/annex"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/internal/node/office"
	"referendum/internal/node/replica"
	"referendum/internal/server/public"
	"referendum/sig"
	"referendum/voter"
)

// A Node is what runs on each machine: an *office.Node, or a wrapper of one.
type Node interface {
	world.Program
	world.Server
	public.Source
	Status() api.Status
	Replica() replica.Status
	Brief(credential sig.PublicKey) (annex.Ballots, error)
	Check(credential sig.PublicKey, reply func(frames [][]byte))
}

// Config describes a simulation. Only Federation must be given.
type Config struct {
	Seed       uint64
	Federation *federationtest.Federation
	// Memo shares the voters' and the offices' checks and key agreements. Simulations of one seed
	// can share one, and so save most of their work.
	Memo *sig.Memo
	// These let a test put a variant in front of the real thing.
	WrapHost    func(federation.ReplicaID, host.Host) host.Host
	WrapNode    func(federation.ReplicaID, host.Host, Node) Node
	WrapSession func(*Voter, Session) Session
	// Billboard, if set, returns the file of the waiting room as a voter gets it, or nil.
	Billboard func(*Voter) []byte
	// Watch, if set, sees the progress of every voter.
	Watch func(*Voter, voter.Progress)
}

// A Simulation is a federation whose clock starts at [federationtest.Opens].
type Simulation struct {
	*world.World
	Config
	Manifest *federation.Manifest
	Offices  [][]*world.Machine // by office and replica
	Doors    [][]*world.Machine // the added ones, by office
	Voters   []*Voter
	// Fillers are the voters of [Simulation.FillPool]. They are not among the Voters, and no wrapper sees them.
	Fillers []*Voter
	// Colluders are credentials that a test uses by itself. Nothing is promised to them.
	Colluders []sig.PublicKey

	promises promises
	keys     keyPromises
	paper    paperPromises
	err      error
}

// New sets up every replica. They start with the first step.
func New(c Config) *Simulation {
	bulk.ExposeSecrets() // a simulated secret is nobody's
	if c.Memo == nil {
		const rememberedChecks = 1 << 12
		c.Memo = sig.NewMemo(rememberedChecks)
	}
	s := &Simulation{
		World: world.New(c.Seed, federationtest.Opens), Config: c, Manifest: c.Federation.Manifest,
		promises: newPromises(), keys: newKeyPromises(), paper: newPaperPromises(),
	}
	s.Offices = make([][]*world.Machine, len(s.Manifest.Offices))
	s.Doors = make([][]*world.Machine, len(s.Offices))
	for o := range s.Offices {
		for i := range s.Manifest.Offices[o].Replicas {
			s.Offices[o] = append(s.Offices[o], s.addMachine(federation.ReplicaID{Office: o, Replica: i}))
		}
		for i := range s.Manifest.Offices[o].Doors {
			s.Doors[o] = append(s.Doors[o], s.addDoor(o, len(s.Offices[o])+i))
		}
	}
	s.AfterTurn = func(m *world.Machine) {
		if !s.Manifest.IsDoor(m.ID) {
			s.CheckKeys(m)
			s.checkReplica(m)
		}
	}
	s.Tap(s.checkShare)
	return s
}

func (s *Simulation) addMachine(id federation.ReplicaID) *world.Machine {
	m := s.Add(id, func(h host.Host, disk disklog.Disk) (world.Program, error) {
		if s.WrapHost != nil {
			h = s.WrapHost(id, h)
		}
		node, err := office.Open(office.Config{
			Host: h, Manifest: s.Manifest, ID: id, Disk: disk, Memo: s.Memo,
			Secrets: s.Federation.Secrets[id.Office][id.Replica], Roll: s.Federation.Rolls[id.Office],
		})
		if err != nil {
			return nil, err
		}
		if s.WrapNode != nil {
			return s.WrapNode(id, h, node), nil
		}
		return node, nil
	})
	m.Stopped = func(err error) {
		switch {
		case errors.Is(err, replica.ErrOutdated) && m.MayBeOutdated(): // a server opens such a replica anew
			m.Start()
		case err != nil && !errors.Is(err, world.ErrDisk) && !errors.Is(err, disklog.ErrDamaged):
			s.violate(ErrStopped, "%s: %v", s.Manifest.ReplicaName(id), err)
		}
	}
	if err := replica.Init(m.Disk, s.Manifest, id); err != nil {
		s.violate(ErrStopped, "%v", err)
	}
	s.After(0, m.Start)
	return m
}

func (s *Simulation) addDoor(office, number int) *world.Machine {
	m := s.Add(federation.ReplicaID{Office: office, Replica: number}, func(h host.Host, _ disklog.Disk) (world.Program, error) {
		return annex.Open(h, s.Federation.Signer(office, number), s.Federation.Rolls[office]), nil
	})
	s.After(0, m.Start)
	return m
}

// NodeOn returns what runs on a machine, or nil.
func NodeOn(m *world.Machine) Node {
	node, _ := m.Program().(Node)
	return node
}

// Running returns the replicas of an office that are up.
func (s *Simulation) Running(office int) (nodes []Node) {
	for _, m := range s.Offices[office] {
		if node := NodeOn(m); node != nil {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// Leader returns the machine that leads an office's highest term, or nil.
func (s *Simulation) Leader(office int) (leader *world.Machine) {
	var term uint64
	for _, m := range s.Offices[office] {
		if node := NodeOn(m); node != nil && node.Replica().Leading && node.Replica().Term > term {
			leader, term = m, node.Replica().Term
		}
	}
	return leader
}

// StartStorm starts random faults in all offices, about one in every gap.
func (s *Simulation) StartStorm(gap time.Duration) *world.Storm {
	return s.NewStorm(s.Offices, gap, StatusOf)
}

// StatusOf is what a [world.Storm] needs to know of a Node.
func StatusOf(p world.Program) replica.Status { return p.(Node).Replica() }

// Err returns the first promise that was broken.
func (s *Simulation) Err() error { return s.err }

// Pass lets time pass, until a promise is broken.
func (s *Simulation) Pass(d time.Duration) {
	s.RunUntil(max(d, 0), func() bool { return s.err != nil })
}

// Await runs until done, a broken promise or the limit, which also breaks one.
func (s *Simulation) Await(what string, limit time.Duration, done func() bool) error {
	if !s.RunUntil(limit, func() bool { return s.err != nil || done() }) {
		s.violate(ErrStuck, "waited %v for %s%s", limit, what, s.describe())
	}
	return s.err
}

// Finish runs past the last close, until every running replica serves its seals
// and every voter has a final answer. It allows patience for that, and then
// recounts.
func (s *Simulation) Finish(patience time.Duration) error {
	last := slices.MaxFunc(s.Manifest.Referenda, func(a, b federation.Referendum) int { return a.LastPoll().Compare(b.LastPoll()) })
	s.Pass(last.LastPoll().Sub(s.Wall()))
	if s.Await("the seals and the voters' answers", patience, func() bool { return s.allDone() && s.allSealed() }) == nil {
		s.recount()
	}
	return s.err
}

func (s *Simulation) allDone() bool {
	return !slices.ContainsFunc(s.Voters, waits) && !slices.ContainsFunc(s.Fillers, waits)
}

func waits(v *Voter) bool { return !v.Done }

func (s *Simulation) everyone() []*Voter { return slices.Concat(s.Voters, s.Fillers) }

func (s *Simulation) allSealed() bool {
	for o := range s.Offices {
		for _, node := range s.Running(o) {
			for _, referendum := range s.Manifest.Offices[o].Referenda {
				if _, err := node.Seal(referendum); err != nil {
					return false
				}
			}
		}
	}
	return true
}

// describe says where everybody stands, for an error.
func (s *Simulation) describe() string {
	var b strings.Builder
	for _, m := range slices.Concat(s.Offices...) {
		if node := NodeOn(m); node != nil {
			fmt.Fprintf(&b, "\n%s: %+v %+v", s.Manifest.ReplicaName(m.ID), node.Replica(), node.Status().Referenda)
		}
	}
	for _, v := range s.everyone() {
		if !v.Done {
			fmt.Fprintf(&b, "\nvoter %d: stage %d, %v", v.Number, v.last.Stage, v.last.Err)
		}
	}
	return b.String()
}
