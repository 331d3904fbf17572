package proc

import (
	"fmt"
	"os"
)

// Ticks are the time that all of a machine's cores have spent.
type Ticks struct{ all, idle, stolen int64 }

// MachineTicks reads them from Linux. Elsewhere they stay zero.
func MachineTicks() Ticks {
	var user, nice, system, idle, waiting, hard, soft, stolen int64
	text, _ := os.ReadFile("/proc/stat")
	if _, err := fmt.Sscanf(string(text), "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &waiting, &hard, &soft, &stolen); err != nil {
		return Ticks{}
	}
	return Ticks{all: user + nice + system + idle + waiting + hard + soft + stolen, idle: idle + waiting, stolen: stolen}
}

// BusySince returns the share of the time since earlier in which a core was not idle.
func (t Ticks) BusySince(earlier Ticks) float64 {
	if t.all <= earlier.all {
		return 0
	}
	return 1 - float64(t.idle-earlier.idle)/float64(t.all-earlier.all)
}

// StolenSince returns the share of the time since earlier that the host of a virtual machine gave to others.
func (t Ticks) StolenSince(earlier Ticks) float64 {
	return float64(t.stolen-earlier.stolen) / float64(max(t.all-earlier.all, 1))
}
