package unlinkability

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"referendum/internal/must"
	"referendum/internal/simulation/world"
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

// The hold counts on connections that were made before the run, and may be lost before it.
func TestOutagesBeforeTheInvitation(t *testing.T) {
	const reboot = time.Second // the least that a machine without power is away
	for _, k := range []trouble{
		{name: "killed", faults: []fault{kill}, most: long, whole: true},
		{name: "dark", faults: []fault{dark}, least: reboot, most: long, whole: true},
		{name: "paused", faults: []fault{pause}, most: long, whole: true},
		{name: "cut from the office", faults: []fault{cutFromOffice}, most: long, whole: true},
		{name: "cut from voters", faults: []fault{cut, cutIn, cutOut}, most: long},
	} {
		k.relays = 1
		for _, trip := range []time.Duration{slowest, verySlow} {
			t.Run(fmt.Sprint(k.name, "/", trip), func(t *testing.T) {
				t.Parallel()
				f, random := new(finding), rand.New(rand.NewPCG(*seed, 0))
				for range *trials {
					o := k.draw(random, slowest).outages[0]
					f.add(trial{slowest: trip, prepare: strikeEarly(o)}.run())
				}
				if t.Log(f); k.whole && f.split > 0 || f.refused > 0 {
					t.Error("a batch was split, or a ballot lost")
				}
			})
		}
	}
}
