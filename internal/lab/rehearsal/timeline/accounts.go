package timeline

import (
	"crypto/ed25519"
	"runtime"
	"slices"
	"sort"
	"time"

	"referendum/internal/base/self"
	"referendum/internal/lab/rehearsal/proc"
)

// A Sample is one reading of a machine's accounts. But for At, Cores and Pace, its fields are seconds that add up over time.
type Sample struct {
	At                 float64
	Cores              int
	Idle, Disk, Stolen float64 // summed over the cores; see [self.Ticks.Unused]
	Replicas, User     float64 // the replicas' CPU, and its part outside the kernel
	ForCore, ForDisk   float64 // see [proc.Pressure]
	Pace               float64 // the seconds that one signature took just now
}

var paceKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// Take reads this machine's accounts, given its replicas'. The caller sets the time.
func Take(replicas proc.Usage) Sample {
	s := Sample{
		Cores: runtime.NumCPU(), Replicas: replicas.CPU.Seconds(), User: replicas.User.Seconds(),
		ForCore: proc.Pressure().Seconds(), ForDisk: proc.DiskPressure().Seconds(),
	}
	s.Idle, s.Disk, s.Stolen = self.MachineTicks().Unused()
	for range 3 { // the first ones fill the caches
		began := time.Now()
		ed25519.Sign(paceKey, nil)
		s.Pace = time.Since(began).Seconds()
	}
	return s
}

// A Trace is one machine's samples, in order.
type Trace []Sample

// grew returns by how much an account grew in a span, taking it to grow evenly between two samples.
func (t Trace) grew(from, to float64, account func(Sample) float64) (sum float64) {
	first := sort.Search(len(t), func(i int) bool { return t[i].At > from })
	for i := max(first, 1); i < len(t) && t[i-1].At < to; i++ {
		if a, b := t[i-1], t[i]; b.At > a.At {
			sum += (account(b) - account(a)) * (min(b.At, to) - max(a.At, from)) / (b.At - a.At)
		}
	}
	return sum
}

// pace returns the median of the machine's paces.
func (t Trace) pace() float64 {
	var paces []float64
	for _, s := range t {
		paces = append(paces, s.Pace)
	}
	slices.Sort(paces)
	return rank(paces, 50)
}

// Spent divides the time of some machines' cores into shares that add up to one.
type Spent struct {
	Computing float64 `json:"computing"` // the replicas' own code
	Kernel    float64 `json:"kernel"`    // the kernel's, for them: sending, syncing and waking
	Others    float64 `json:"others"`    // other processes, such as a tunnel or simulated voters
	Disk      float64 `json:"disk"`      // idle while a thread waited for the disk
	Idle      float64 `json:"idle"`
	Stolen    float64 `json:"stolen"` // by the host of a virtual machine

	// These two are shares of the time in which some thread was waiting.
	ForCore float64 `json:"waiting_for_core"`
	ForDisk float64 `json:"waiting_for_disk"`
}

func (s Spent) busy() float64 { return s.Computing + s.Kernel + s.Others + s.Stolen }

// spent returns how some machines spent a span, or zeros if they have no samples of it.
func spent(from, to float64, traces ...Trace) Spent {
	sum := func(account func(Sample) float64) (all float64) {
		for _, t := range traces {
			all += t.grew(from, to, account)
		}
		return all
	}
	wall := sum(func(s Sample) float64 { return s.At })
	cores := sum(func(s Sample) float64 { return s.At * float64(s.Cores) })
	if to <= from || cores <= 0 {
		return Spent{}
	}
	replicas := sum(func(s Sample) float64 { return s.Replicas }) / cores
	s := Spent{
		Computing: min(sum(func(s Sample) float64 { return s.User })/cores, replicas),
		Disk:      sum(func(s Sample) float64 { return s.Disk }) / cores,
		Idle:      sum(func(s Sample) float64 { return s.Idle }) / cores,
		Stolen:    sum(func(s Sample) float64 { return s.Stolen }) / cores,
		ForCore:   sum(func(s Sample) float64 { return s.ForCore }) / wall,
		ForDisk:   sum(func(s Sample) float64 { return s.ForDisk }) / wall,
	}
	s.Kernel, s.Others = replicas-s.Computing, max(1-replicas-s.Disk-s.Idle-s.Stolen, 0)
	return s
}
