package main

import (
	"slices"
	"sync"
)

// A scenario's kind says how it shares its cores. Once its voters have gone, a scenario only waits for the hard stop,
// seals and audits, which takes about one core. So the next one may start then, unless either is heavy.
const (
	light  = "light"  // needs under half of its cores, so a second light one may use them at any time
	medium = "medium" // has its cores to itself until its voters have gone
	heavy  = "heavy"  // has its cores to itself from its start to its end
)

// A claim is a running scenario's hold on its cores.
type claim struct {
	kind       string
	cores      []int
	votersGone bool
}

// schedule runs each trial as soon as there are cores for it, the earlier ones first. It returns the names of those that failed.
func schedule(trials []trial, cores []int, run func(t trial, cores []int, votersGone func()) (passed bool)) (failed []string) {
	var claims []*claim
	changed := sync.NewCond(new(sync.Mutex))
	update := func(change func()) {
		changed.L.Lock()
		defer changed.L.Unlock()
		change()
		changed.Signal()
	}
	changed.L.Lock()
	defer changed.L.Unlock()
	for waiting := slices.Clone(trials); len(waiting)+len(claims) > 0; {
		waiting = slices.DeleteFunc(waiting, func(t trial) (started bool) {
			c := t.place(cores, claims)
			if c == nil {
				return false
			}
			claims = append(claims, c)
			go func() {
				passed := run(t, c.cores, func() { update(func() { c.votersGone = true }) })
				update(func() {
					if claims = slices.DeleteFunc(claims, func(other *claim) bool { return other == c }); !passed {
						failed = append(failed, t.name)
					}
				})
			}()
			return true
		})
		changed.Wait()
	}
	return failed
}

// place returns a claim to the least busy cores that have room for a trial, or nil if too few have.
// On a machine with fewer cores than it asks for, any scenario is heavy.
func (t trial) place(cores []int, claims []*claim) *claim {
	c := &claim{kind: t.kind, cores: slices.Clone(cores)}
	if t.cores > len(cores) {
		c.kind = heavy
	}
	users := map[int][]*claim{}
	for _, other := range claims {
		for _, core := range other.cores {
			users[core] = append(users[core], other)
		}
	}
	c.cores = slices.DeleteFunc(c.cores, func(core int) bool { return !c.mayJoin(users[core]) })
	slices.SortStableFunc(c.cores, func(a, b int) int { return len(users[a]) - len(users[b]) })
	if want := min(t.cores, len(cores)); len(c.cores) >= want {
		c.cores = c.cores[:want]
		return c
	}
	return nil
}

// mayJoin reports whether a core with some users has room for one more.
func (c *claim) mayJoin(users []*claim) bool {
	const mostVoting, mostUsers = 2, 3
	voting := 0
	for _, other := range users {
		switch {
		case c.kind == heavy || other.kind == heavy:
			return false
		case other.votersGone:
		case c.kind == medium || other.kind == medium:
			return false
		default:
			voting++
		}
	}
	return voting < mostVoting && len(users) < mostUsers
}
