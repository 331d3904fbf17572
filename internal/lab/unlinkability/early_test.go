package unlinkability

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/lab/simulation/world"
	"referendum/protocol"
)

// strikeEarly has a relay out at a time from when the office first tells voters to dial it.
func strikeEarly(o outage) func(*vote) {
	return func(v *vote) {
		v.FullDials = true
		var once sync.Once
		v.Tap(func(e world.Event) {
			if kind, body := protocol.Split(e.Body); e.Kind == world.FrameOut && kind == protocol.KindRelay {
				relay := v.Manifest.Offices[office].Relays[must.Get(protocol.ParseRelay(body)).Index]
				once.Do(func() { o.strike(v, v.Offices[relay.Office][relay.Replica], o.at, o.down) })
			}
		})
	}
}

// A run counts on connections that were made before it, and may be lost before it.
func TestOutagesBeforeTheInvitation(t *testing.T) {
	const reboot = time.Second // the least that a machine without power is away
	for _, k := range []trouble{
		{name: "killed", faults: []fault{kill}, most: long},
		{name: "dark", faults: []fault{dark}, least: reboot, most: long},
		{name: "paused", faults: []fault{pause}, most: long},
		{name: "cut from the office", faults: []fault{cutFromOffice}, most: long},
		{name: "cut from voters", faults: []fault{cut, cutIn, cutOut}, most: long},
	} {
		k.relays = 1
		expectWhole(t, k, 0, func(random *rand.Rand, trip time.Duration) trial {
			return trial{slowest: trip, prepare: strikeEarly(k.draw(random, slowest).outages[0])}
		})
	}
}
