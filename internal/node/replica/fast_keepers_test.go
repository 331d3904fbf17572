package replica_test

import (
	"testing"
	"time"
)

// Each replica in turn runs on with the right time, while the others restart.
func TestFastKeepersOverruleNoOfficeOfWhichOneReplicaHasRunOn(t *testing.T) {
	for runsOn := range 3 {
		g := newGroupIn(t, 1, fourKeeperOffices)
		g.commit("a")
		g.keepBusy(2 * time.Second)
		for _, m := range g.keepers {
			m.Skew = time.Hour
		}
		g.keepBusy(2 * time.Second)
		for i, m := range g.machines {
			if i != runsOn {
				cutPower(m)
				start(m)
			}
		}
		g.expectService(10 * time.Second)
		if now, ok := g.node(g.leader()).Clock(); !ok || now.Sub(g.Wall()).Abs() > time.Second {
			t.Errorf("where replica %d has run on, the time is off by %v (%v)", runsOn, now.Sub(g.Wall()), ok)
		}
	}
}
