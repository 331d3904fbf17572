// Package preflight is the check before opening. It asks replicas how they are,
// and says what would keep an office from taking or counting votes.
package preflight

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/pause"
)

const (
	askAtOnce  = 64
	askTimeout = 10 * time.Second
	linkPause  = time.Second
)

// A Topic is one of the things that are checked.
type Topic string

// The topics.
const (
	Keys     Topic = "keys"     // every replica answers with its pinned key, under this manifest
	Network  Topic = "network"  // every server answers at each address of its name
	Clocks   Topic = "clocks"   // every clock is within api.MaxSkew
	Peers    Topic = "peers"    // every replica is ready, reaches the others and has a leader
	Relays   Topic = "relays"   // every relay answers, and every replica reaches every relay
	Holders  Topic = "holders"  // the keys for the ballots are dealt, and every holder has confirmed them and is at work
	Parent   Topic = "parent"   // the office above is at work
	Keepers  Topic = "keepers"  // every other keeper answers, and every replica reaches it
	Disks    Topic = "disks"    // every replica and keeper has room for its log and its copies
	Browsers Topic = "browsers" // browsers accept every certificate and port that they need
	Box      Topic = "box"      // no token is issued, so there is no ballot, and nothing has closed
)

// Topics lists all topics, in the order of a report.
var Topics = []Topic{Keys, Network, Clocks, Peers, Relays, Holders, Parent, Keepers, Disks, Browsers, Box}

// A Problem is one thing to mend before opening.
type Problem struct {
	Topic Topic
	Text  string
}

type check struct {
	m        *federation.Manifest
	answers  map[federation.ReplicaID]api.Reading
	problems []Problem
}

// Run checks some offices, with the relays, holders and parents that they depend on.
func Run(ctx context.Context, m *federation.Manifest, offices []int, ask api.Ask) ([]Problem, error) {
	known := m.AmendmentsDigest()
	c := &check{m: m, answers: askAll(ctx, involved(m, offices), ask)}
	if m.AmendmentsDigest() != known { // a server that has moved was called at its old address
		c.answers = askAll(ctx, involved(m, offices), ask)
	}
	// A status tells of pings that were sent before it, however long ago, and sends new ones. So the first counts for nothing.
	c.askAgain(ctx, ask, func(a api.Reading) bool { return a.Err == nil })
	c.askAgain(ctx, ask, unsure)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if !m.TakesVoters() {
		c.problems = append(c.problems, Problem{Box, fmt.Sprintf("a manifest of version %d takes no voters: set the vote up again with this release", m.Version)})
	}
	judged := map[federation.ReplicaID]bool{}
	for _, office := range offices {
		for _, id := range servers(m, office) {
			c.replica(id)
			judged[id] = true
		}
	}
	for _, office := range offices {
		for _, need := range needs(m, office) {
			c.dependency(need, office, judged[need.id])
			judged[need.id] = true
		}
	}
	return c.problems, nil
}

func replicas(m *federation.Manifest, office int) []federation.ReplicaID {
	if office < 0 {
		return nil
	}
	ids := make([]federation.ReplicaID, len(m.Offices[office].Replicas))
	for i := range ids {
		ids[i] = federation.ReplicaID{Office: office, Replica: i}
	}
	return ids
}

// servers returns an office's replicas, and its added doors.
func servers(m *federation.Manifest, office int) (ids []federation.ReplicaID) {
	for i := range m.Offices[office].Servers() {
		ids = append(ids, federation.ReplicaID{Office: office, Replica: i})
	}
	return ids
}

// A need is a replica of another office that an office depends on.
type need struct {
	topic Topic
	id    federation.ReplicaID
}

func needs(m *federation.Manifest, office int) (all []need) {
	add := func(topic Topic, ids []federation.ReplicaID) {
		for _, id := range ids {
			all = append(all, need{topic, id})
		}
	}
	add(Relays, m.Offices[office].Relays)
	if m.Offices[office].Municipal() {
		for _, holder := range m.Holders(office) {
			add(Holders, replicas(m, holder))
		}
	}
	add(Parent, replicas(m, m.Offices[office].Parent))
	for _, keeper := range m.OtherKeepers(office) {
		add(Keepers, replicas(m, keeper))
	}
	return all
}

func involved(m *federation.Manifest, offices []int) map[federation.ReplicaID]bool {
	set := make(map[federation.ReplicaID]bool)
	for _, office := range offices {
		for _, id := range servers(m, office) {
			set[id] = true
		}
		for _, need := range needs(m, office) {
			set[need.id] = true
		}
	}
	return set
}

func askAll(ctx context.Context, ids map[federation.ReplicaID]bool, ask api.Ask) map[federation.ReplicaID]api.Reading {
	return inParallel(ids, func(id federation.ReplicaID) api.Reading { return ask.Read(ctx, id, askTimeout) })
}

func inParallel[T any](ids map[federation.ReplicaID]bool, ask func(federation.ReplicaID) T) map[federation.ReplicaID]T {
	var (
		answers = make(map[federation.ReplicaID]T, len(ids))
		mutex   sync.Mutex
		group   errgroup.Group
	)
	group.SetLimit(askAtOnce)
	for id := range ids {
		group.Go(func() error {
			a := ask(id)
			mutex.Lock()
			defer mutex.Unlock()
			answers[id] = a
			return nil
		})
	}
	_ = group.Wait() // each error is in its answer
	return answers
}

// unsure reports whether a replica misses a link or a confirmation, which may be on its way.
func unsure(a api.Reading) bool {
	return a.Peers.Short() || a.Relays.Short() || a.Holders.Short() || a.Parent.Short() || a.Keepers.Short() || keysProblem(a.Keys) != ""
}

// askAgain replaces some answers, once their replicas have had time to try their links.
func (c *check) askAgain(ctx context.Context, ask api.Ask, which func(api.Reading) bool) {
	again := make(map[federation.ReplicaID]bool)
	for id, a := range c.answers {
		if which(a) {
			again[id] = true
		}
	}
	if len(again) > 0 && pause.For(ctx, linkPause) == nil {
		maps.Copy(c.answers, askAll(ctx, again, ask))
	}
}

func (c *check) report(topic Topic, id federation.ReplicaID, format string, args ...any) {
	c.problems = append(c.problems, Problem{topic, c.m.ReplicaName(id) + " " + fmt.Sprintf(format, args...)})
}

// replica judges one answer. What a replica says is quoted, since it goes to a
// terminal.
func (c *check) replica(id federation.ReplicaID) {
	a := c.answers[id]
	if a.Err != nil {
		c.report(Keys, id, "at %s: %v", c.m.Replica(id).Address, a.Err)
		return
	}
	c.clock(id)
	c.room(id)
	switch {
	case trouble(a.Status) != "":
		c.report(Peers, id, "%s", trouble(a.Status))
	case a.Peers.Short():
		c.report(Peers, id, "reaches %d of its %d peers", a.Peers.Reachable, a.Peers.Total)
	case a.Leader < 0:
		c.report(Peers, id, "knows of no leader")
	}
	if a.Relays.Short() {
		c.report(Relays, id, "reaches %d of its %d relays", a.Relays.Reachable, a.Relays.Total)
	}
	if a.Holders.Short() {
		c.report(Holders, id, "reaches %d of its holders' %d replicas", a.Holders.Reachable, a.Holders.Total)
	}
	if a.Parent.Short() {
		c.report(Parent, id, "reaches %d of its parent's %d replicas", a.Parent.Reachable, a.Parent.Total)
	}
	if a.Keepers.Short() {
		c.report(Keepers, id, "reaches %d of its other keepers' %d replicas", a.Keepers.Reachable, a.Keepers.Total)
	}
	if problem := keysProblem(a.Keys); problem != "" && a.Ready {
		c.report(Holders, id, "%s", problem)
	}
	c.box(id, a.Status)
}

func (c *check) clock(id federation.ReplicaID) {
	a := c.answers[id]
	if ahead, behind := a.Skew(); ahead > api.MaxSkew {
		c.report(Clocks, id, "is at least %v ahead of this machine", ahead.Round(time.Millisecond))
	} else if behind > api.MaxSkew {
		c.report(Clocks, id, "is at least %v behind this machine", behind.Round(time.Millisecond))
	}
}

func trouble(s api.Status) string {
	switch {
	case !s.Ready:
		return fmt.Sprintf("is not ready: %q", s.Waiting)
	case s.Alarm != "":
		return fmt.Sprintf("raises an alarm: %q", s.Alarm)
	}
	return ""
}

func keysProblem(keys *api.KeyStatus) string {
	switch {
	case keys == nil:
	case keys.Dealer == "":
		return "has no keys for its ballots, and takes no vote until one of its holders has dealt them"
	case keys.Refused != nil:
		return fmt.Sprintf("has keys from %q that %q cannot use: only the dealer could decrypt the sum, so freeze a new manifest", keys.Dealer, keys.Refused)
	case keys.Unconfirmed != nil:
		return fmt.Sprintf("has keys from %q that %q have not confirmed", keys.Dealer, keys.Unconfirmed)
	}
	return ""
}

func (c *check) box(id federation.ReplicaID, s api.Status) {
	for _, ref := range s.Referenda {
		switch {
		case ref.Test:
		case ref.Withdrawn:
			c.report(Box, id, "takes no voter in %q, since officials have withdrawn the vote", ref.ID)
		case ref.TokensIssued > 0:
			c.report(Box, id, "has issued %d tokens in %q", ref.TokensIssued, ref.ID)
		case ref.Pool != nil && ref.Pool.Held+ref.Pool.Unmixed+ref.Pool.Mixed > 0:
			c.report(Box, id, "has lodged ballots in %q", ref.ID)
		case ref.Phase == api.Closed || ref.Phase == api.Sealed:
			c.report(Box, id, "has closed %q", ref.ID)
		}
	}
}

// dependency judges a replica of another office. Its clock counts too, since an office
// whose machines are all wrong alike shows it only beside others.
func (c *check) dependency(n need, office int, judged bool) {
	a, needer := c.answers[n.id], c.m.Offices[office].ID
	if a.Err != nil {
		c.report(n.topic, n.id, "at %s, which %s needs: %v", c.m.Replica(n.id).Address, needer, a.Err)
		return
	}
	if !judged {
		c.clock(n.id)
		c.room(n.id)
	}
	switch {
	case n.topic == Relays || n.topic == Keepers: // which work whatever their own office does
	case !a.Ready:
		c.report(n.topic, n.id, "is needed by %s, and %s", needer, trouble(a.Status))
	case a.Leader < 0:
		c.report(n.topic, n.id, "is needed by %s, and knows of no leader", needer)
	}
}

// room judges a replica's disk, which must hold its own log and every copy that it keeps.
func (c *check) room(id federation.ReplicaID) {
	free := c.answers[id].FreeBytes
	if free == nil {
		return
	}
	if needed := c.m.Room(id.Office); *free < needed {
		c.report(Disks, id, "has %s free, and needs %s for its log and the copies that it keeps", Size(*free), Size(needed))
	}
}
