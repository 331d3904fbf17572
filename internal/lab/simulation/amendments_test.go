package simulation_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/holder"
	"referendum/internal/node/host"
	"referendum/internal/node/office"
	"referendum/record"
)

// An amendedVote has a federation of its own, whose manifest and secrets follow the amendments.
type amendedVote struct {
	*simulation.Simulation
	frozen *federationtest.Federation // with the same manifest, and the first keys
}

func newAmendedVote(t *testing.T, seed uint64, f *federationtest.Federation) amendedVote {
	frozen := *f
	frozen.Manifest = f.Manifest.Unamended()
	own := frozen
	own.Secrets = nil
	for _, secrets := range f.Secrets {
		own.Secrets = append(own.Secrets, slices.Clone(secrets))
	}
	return amendedVote{newSimulation(t, simulation.Config{Seed: seed, Federation: &own}), &frozen}
}

// publish replaces a replica's key from its next start on. Voters know at once, and no office puts it in its log yet.
func (v amendedVote) publish(server *world.Machine) {
	a, key := v.frozen.Amendment(server.ID, v.Manifest.Replica(server.ID).Address)
	v.Federation.Secrets[server.ID.Office][server.ID.Replica].Key = key
	must.Do(v.Manifest.Amend(v.Manifest.EncodeAmendments(a)))
}

func tellOfAmendments(m *world.Machine) {
	if node, runs := m.Program().(*office.Node); runs {
		m.Turn(node.Amended)
	}
}

// amend replaces a replica's key, tells everybody, and starts it anew if it runs.
func (v amendedVote) amend(server *world.Machine) {
	running := server.Program() != nil
	server.Kill()
	v.publish(server)
	each(slices.Concat(v.Offices...), tellOfAmendments)
	if running {
		server.Start()
	}
}

// Whatever the office has signed and not yet delivered, the holders and the parent then refuse.
func TestAKeyIsReplacedAtEachStepOfAMixAndOfTheCount(t *testing.T) {
	t.Parallel()
	for name, eachStep := range map[string]func(*simulation.Simulation, func(*world.Machine)){"mix": atEachStepOfMixing, "count": atEachStep} {
		calm, steps := newAmendedVote(t, 1, poolFederation), 0
		addPoolVoters(calm.Simulation, federation.MinFloor)
		eachStep(calm.Simulation, func(*world.Machine) { steps++ })
		expectSaved(t, calm.Simulation, calm.Voters)
		for at := 0; at < steps; at += 1 + steps/8 {
			t.Run(fmt.Sprint(name, " at ", at), func(t *testing.T) {
				t.Parallel()
				v, left := newAmendedVote(t, 1, poolFederation), at
				addPoolVoters(v.Simulation, federation.MinFloor)
				eachStep(v.Simulation, func(m *world.Machine) {
					if left--; left == -1 {
						v.After(0, func() {
							each([]*world.Machine{v.Offices[leaf][1], v.Offices[leaf][2], v.Offices[1][m.ID.Replica]}, v.amend)
						})
					}
				})
				if expectSaved(t, v.Simulation, v.Voters); left >= 0 {
					t.Fatal("no key was replaced")
				}
			})
		}
	}
}

// deliveries picks out the messages in which M hands over what a majority has signed.
var deliveries = map[string]func(world.Event) bool{
	"batch":   func(e world.Event) bool { return asksHolderTo(e, holder.Batch) },
	"closing": func(e world.Event) bool { return asksHolderTo(e, holder.Record) },
	"seal":    func(e world.Event) bool { return e.Message == host.KindToParent && e.Machine.Office == leaf },
}

// Replica 0 keeps its key and its process, and only it reaches the holders and the parent.
func TestAnOfficeSignsAnewWhatAReplacedKeyHasSigned(t *testing.T) {
	t.Parallel()
	for name, isDelayed := range deliveries {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := newAmendedVote(t, 1, poolFederation)
			addPoolVoters(v.Simulation, federation.MinFloor)
			v.Drop = isDelayed
			passUntil(v.Simulation, heldCloses+5*time.Second)
			for _, m := range v.Offices[leaf][1:] {
				v.amend(m)
				v.Pass(2 * time.Second)
			}
			v.Drop = func(e world.Event) bool { return isDelayed(e) && e.Machine.Office == leaf && e.Machine.Replica != 0 }
			if err := v.Finish(patience); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func asksHolderTo(e world.Event, topic holder.Topic) bool {
	q, err := holder.ParseMessage(e.Body)
	return e.Message == host.KindToHolder && err == nil && q.Topic == topic
}

// A thief has had one key of an office, which was replaced, and now has another. Each message
// stands for one of the thief's: it comes over a good link, and a replaced key has signed it.
func TestTwoKeysThatLeakInTurnAreNoMajority(t *testing.T) {
	t.Parallel()
	for name, isForged := range deliveries {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := newAmendedVote(t, 1, poolFederation)
			addPoolVoters(v.Simulation, federation.MinFloor)
			var forged []world.Event
			v.Drop = func(e world.Event) bool {
				if isForged(e) && len(v.Manifest.Amendments()) == 0 {
					forged = append(forged, e)
				}
				return isForged(e)
			}
			passUntil(v.Simulation, heldCloses+3*time.Second)
			each(v.Offices[leaf][1:], v.amend)
			v.Pass(3 * time.Second)
			for _, e := range forged {
				to := v.Offices[e.Peer.Office][e.Peer.Replica]
				to.Turn(func() { simulation.NodeOn(to).Peer(e.Machine, e.Message, e.Body) })
			}
			v.Pass(3 * time.Second)
			batches, _ := v.Running(1)[0].HeldBatches(leaf, 0)
			closing, _ := v.Running(1)[0].Held(leaf, 0)
			taken := map[string]bool{"batch": len(batches) > 0, "closing": closing != nil, "seal": !v.Slot(leaf, 0).Empty()}
			if len(forged) == 0 || taken[name] {
				t.Errorf("one of %d was taken", len(forged))
			}
			v.Drop = nil
			expectSaved(t, v.Simulation, v.Voters)
		})
	}
}

// The town cannot reach its holders, and somebody stands in for them with the secrets of one replica.
func TestOnlyAKeyInForceStandsInForTheHolders(t *testing.T) {
	t.Parallel()
	for step, standIn := range map[string]func(*federation.Manifest, simulation.Node, federation.Secrets) error{
		"batch": func(m *federation.Manifest, n simulation.Node, backup federation.Secrets) error {
			list := must.Get(n.BatchList(0))
			_, err := n.Deposits(0, append(must.Get(list.Pass(m, backup)).Append(nil), list.IDs[0][:]...))
			return err
		},
		"closing": func(m *federation.Manifest, n simulation.Node, backup federation.Secrets) error {
			keys := must.Get(record.OpenKeySet(m, leaf, must.Get(n.Keys()), nil))
			return n.Recover(0, must.Get(record.Recover(keys, must.Get(n.Closing(0)), backup)))
		},
	} {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			v := newAmendedVote(t, 1, poolFederation)
			addPoolVoters(v.Simulation, federation.MinFloor)
			v.Drop = deliveries[step]
			passUntil(v.Simulation, heldCloses+5*time.Second)
			v.amend(v.Offices[1][0])
			v.Pass(2 * time.Second)
			leader := v.Leader(leaf)
			leader.Turn(func() {
				if err := standIn(v.Manifest, simulation.NodeOn(leader), v.frozen.Secrets[1][0]); !errors.Is(err, api.ErrRefused) {
					t.Errorf("the old key gives %v", err)
				}
				if err := standIn(v.Manifest, simulation.NodeOn(leader), v.Federation.Secrets[1][0]); err != nil {
					t.Errorf("the new key gives %v", err)
				}
			})
			if v.Pass(2 * time.Second); step == "closing" && v.Seal(leaf, 0) == nil {
				t.Error("the new key's share has led to no seal")
			}
		})
	}
}

// A replica that catches up checks entries ahead of those that it has applied, and so before their amendments.
// Whether it gets that far ahead depends on the order of events, so there are several seeds.
func TestAReplicaThatCatchesUpCountsTheRunsOfNewKeys(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 12; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { catchUpAcrossAmendments(t, seed) })
	}
}

func catchUpAcrossAmendments(t *testing.T, seed uint64) {
	t.Parallel()
	v := newAmendedVote(t, seed, federationtest.New(newSpec(1, 3, 80, []int{3}, 1, hours{0, time.Minute})))
	v.FillPool(leaf, 0, time.Second)
	v.Pass(5 * time.Second)
	mend := v.Offices[leaf][(v.Leader(leaf).ID.Replica+1)%3].Isolate()
	for replica := range 3 {
		for _, others := range v.Offices[leaf+1:] {
			v.amend(others[replica])
		}
		v.Pass(3 * time.Second)
	}
	addHonest(v.Simulation, 55, 0, time.Second/10)
	v.Pass(10 * time.Second)
	if !slices.ContainsFunc(v.Voters, hasVotedInARun) {
		t.Fatal("nobody has voted in a run")
	}
	mend()
	expectSaved(t, v.Simulation, v.Voters)
}

// Otherwise a liar could tell one replica of an amendment and not another, and their states would part.
func TestANewKeyCountsOnlyOnceItIsInTheLog(t *testing.T) {
	t.Parallel()
	v := newAmendedVote(t, 1, poolFederation)
	parent := v.Manifest.Offices[leaf].Parent
	v.Pass(3 * time.Second)
	for _, m := range v.Offices[parent][1:] {
		m.Kill()
		v.publish(m)
		each(v.Offices[parent], tellOfAmendments)
		m.Start()
		v.Pass(2 * time.Second)
	}
	if passUntil(v.Simulation, heldCloses+overtime+5*time.Second); v.Seal(parent, 0) == nil || !v.Slot(parent, 0).Empty() {
		t.Fatal("P has not sealed, or TOP has taken a seal whose keys its log lacks")
	}
	each(v.Offices[v.Manifest.Top], tellOfAmendments)
	finish(t, v.Simulation)
}

// The offices go on as thieves of those keys would. With a relay's key, the office could link the ballots of a run to their voters.
func TestAVoterTakesNothingThatAReplacedKeyHasSigned(t *testing.T) {
	t.Parallel()
	for name, robbed := range map[string]int{"nobody": -1, "its office": leaf, "its relays": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := newAmendedVote(t, 1, federationtest.New(newSpec(1, 3, 80, nil, 1, hours{0, time.Minute})))
			v.FillPool(leaf, 0, time.Second)
			if v.Pass(5 * time.Second); robbed >= 0 {
				each(v.Offices[robbed], v.publish)
			}
			addHonest(v.Simulation, 55, 0, time.Second/10)
			v.Pass(3 * time.Second)
			if ran := slices.ContainsFunc(v.Voters, hasVotedInARun); ran != (robbed < 0) || robbed == leaf && slices.ContainsFunc(v.Voters, hasVoted) {
				t.Errorf("a run has served somebody: %t", ran)
			}
		})
	}
}

func hasVotedInARun(v *simulation.Voter) bool {
	return hasVoted(v) && v.Results[0].Receipt.Lodged == nil
}

func TestStormWithAmendments(t *testing.T) {
	t.Parallel()
	const closes = 24 * time.Second
	some := world.Seeds{From: seeds.From, To: seeds.From + (seeds.To-seeds.From)/8}
	some.Each(t, func(t *testing.T, seed uint64) {
		v := newAmendedVote(t, seed, stormFederation(newSpec(seed, 3, 34, []int{3}, 1, hours{0, closes})))
		for office := range v.Offices {
			addCrowd(v.Simulation, office, v.Between(time.Second, 8*time.Second))
		}
		for range 8 {
			v.After(v.Between(0, closes+4*time.Second), func() { v.amend(world.Pick(v.World, slices.Concat(v.Offices...))) })
		}
		storm := v.StartStorm(time.Second)
		v.Pass(closes + 4*time.Second)
		storm.End()
		storm.Revive()
		if err := v.Finish(patience); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	})
}
