package self

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
)

// Ticks are the time that some of a machine's cores have spent.
type Ticks struct{ all, idle, disk, stolen int64 }

// MachineTicks reads from Linux those of the cores that this process may use. Elsewhere they stay zero.
func MachineTicks() Ticks {
	text, _ := os.ReadFile("/proc/stat")
	cores, _ := Cores()
	return ticksOf(string(text), cores)
}

func ticksOf(stat string, cores []int) (t Ticks) {
	for line := range strings.Lines(stat) {
		name, counts, _ := strings.Cut(line, " ")
		core, err := strconv.Atoi(strings.TrimPrefix(name, "cpu"))
		if err != nil || !slices.Contains(cores, core) {
			continue
		}
		var user, nice, system, idle, waiting, hard, soft, stolen int64
		if _, err := fmt.Sscan(counts, &user, &nice, &system, &idle, &waiting, &hard, &soft, &stolen); err != nil {
			return Ticks{}
		}
		t.all += user + nice + system + idle + waiting + hard + soft + stolen
		t.idle += idle + waiting
		t.disk += waiting
		t.stolen += stolen
	}
	return t
}

// Unused returns the seconds in which the cores were idle, were idle while a thread waited for a disk, and were taken by the machine's host.
func (t Ticks) Unused() (idle, disk, stolen float64) {
	const perSecond = 100 // USER_HZ
	return float64(t.idle-t.disk) / perSecond, float64(t.disk) / perSecond, float64(t.stolen) / perSecond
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
