package plan

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/rehearsal/scenario"
)

func planOf(t *testing.T, name, hostList string) *Plan {
	t.Helper()
	source, err := scenario.Read("../../../../scenarios/" + name + ".json")
	if err != nil {
		t.Fatal(err)
	}
	s, err := source.Load()
	if err != nil {
		t.Fatal(err)
	}
	hosts, err := ParseHosts(hostList)
	if err != nil {
		t.Fatal(err)
	}
	return must.Get(New(s, hosts))
}

func TestPlacement(t *testing.T) {
	var list strings.Builder
	for i := range 20 {
		fmt.Fprintf(&list, "host%d 4 # one of many\n", i)
	}
	p := planOf(t, "region", list.String()+"servers 4 servers\nvoters:7000 8 voters\n")
	const onlyServers, onlyVoters = 20, 21
	for office := range p.Scenario.Offices {
		machines := map[int]bool{}
		for replica := range p.Scenario.Replicas {
			machines[p.Machine(federation.ReplicaID{Office: office, Replica: replica})] = true
		}
		if len(machines) != 3 || machines[onlyVoters] || p.Visits(onlyServers, office) {
			t.Fatalf("office %d has replicas on %v, and voters on %v", office, machines, p.crowds[office])
		}
	}
	placed, voters := map[[2]int]bool{}, make([]int, len(p.Hosts))
	for machine := range p.Hosts {
		for _, parties := range p.Processes(machine) {
			for _, party := range parties {
				for _, arrival := range party.Arrivals {
					placed[[2]int{party.Office, arrival.Resident}] = true
				}
				voters[machine] += len(party.Arrivals)
			}
		}
	}
	scheduled, run := 0, 0
	for _, arrivals := range p.Schedule {
		scheduled += len(arrivals)
	}
	for _, n := range voters {
		run += n
	}
	if len(placed) != scheduled || run != scheduled {
		t.Errorf("%d voters are scheduled, and %d of them run %d times", scheduled, len(placed), run)
	}
	largest, _ := p.Scenario.OfficeIndex("M0001")
	busiest := p.Machine(federation.ReplicaID{Office: largest})
	if len(p.Replicas(busiest)) > 5 || voters[onlyVoters] < 2*scheduled/len(p.Hosts) {
		t.Errorf("the largest office's leader shares its machine with %v; voters are spread as %v", p.Replicas(busiest), voters)
	}
}

func TestASurgeIsSpreadEvenlyAndAnOfficeKeepsItsOwnMachines(t *testing.T) {
	const own, servers, voters = 3, 2, 12
	p := planOf(t, "surge", strings.Repeat("city 8 only=M0001\n", own)+strings.Repeat("s 8 servers\n", servers)+strings.Repeat("v 8 voters\n", voters))
	city, _ := p.Scenario.OfficeIndex("M0001")
	for machine := range own {
		if ids := p.Replicas(machine); len(ids) != 1 || ids[0].Office != city {
			t.Errorf("machine %d runs %v", machine, ids)
		}
	}
	surge, inSurge := p.Scenario.Surges[0], make([]int, voters)
	for i := range inSurge {
		for office := range p.Schedule {
			for _, arrival := range p.Party(own+servers+i, office).Arrivals {
				if surge.From <= arrival.At && arrival.At < surge.To {
					inSurge[i]++
				}
			}
		}
	}
	if 10*slices.Max(inSurge) > 14*slices.Min(inSurge) {
		t.Errorf("the surge's voters are spread as %v", inSurge)
	}
	if _, err := New(p.Scenario, []Host{{Servers: true, Office: "NOWHERE"}}); err == nil {
		t.Error("a host of an unknown office was taken")
	}
}

func TestABatchSharesAProcessThatHasDescriptorsForIt(t *testing.T) {
	p := planOf(t, "capital", "alone 32")
	capital, _ := p.Scenario.OfficeIndex("M0001")
	type joiner struct {
		at      float64
		process int
	}
	var queue []joiner
	for process, parties := range p.Processes(0) {
		voters := 0
		for _, party := range parties {
			voters += len(party.Arrivals)
			for _, arrival := range party.Arrivals {
				if party.Office == capital {
					queue = append(queue, joiner{arrival.At + timeToJoin(p.Scenario.Voter(capital, arrival.Resident)).Seconds(), process})
				}
			}
		}
		if voters > votersPerProcess {
			t.Errorf("process %d has %d voters", process, voters)
		}
	}
	slices.SortFunc(queue, func(a, b joiner) int { return cmp.Compare(a.at, b.at) })
	if turns := slices.CompactFunc(queue, func(a, b joiner) bool { return a.process == b.process }); len(turns) > len(queue)/processBlock+1 {
		t.Errorf("the %d joins come from processes in %d turns", len(queue), len(turns))
	}
}

func TestEveryMachineDerivesTheSameManifest(t *testing.T) {
	const hosts = "a 2\nb 2\nc:7000 4"
	p, opens := planOf(t, "town", hosts), time.Unix(2e9, 0)
	prepared := Roots{Version: RootsVersion, Rolls: map[string]Root{}}
	for _, office := range p.Scenario.Offices[6:] {
		roll, err := Roll(office.ID, office.Electorate)
		if err != nil {
			t.Fatal(err)
		}
		prepared.Rolls[office.ID] = Root{roll.Len(), roll.Root()}
	}
	text, _ := json.Marshal(prepared)
	roots, err := ParseRoots(text)
	if err != nil {
		t.Fatal(err)
	}
	here, errHere := p.Manifest(prepared, opens)
	there, errThere := planOf(t, "town", hosts).Manifest(*roots, opens)
	if errHere != nil || errThere != nil || here.Hash != there.Hash {
		t.Fatalf("the manifests differ: %v, %v", errHere, errThere)
	}
	if _, err := planOf(t, "capital", hosts).Manifest(prepared, opens); err == nil {
		t.Error("another scenario's roots were taken")
	}
}

func TestOnlyALoopbackHostListensOnOneAddress(t *testing.T) {
	for name, want := range map[string]string{"vote3": ":9001", "192.0.2.7": ":9001", "127.0.9.1": "127.0.9.1:9001"} {
		if got := (Host{Name: name}).Listen(name + ":9001"); got != want {
			t.Errorf("%s listens on %q", name, got)
		}
	}
}

func FuzzParseHosts(f *testing.F) {
	for _, list := range []string{"a 4", "a:70 1 servers\n\nb 2 voters # x", "a", "a 0", "a:b 1", "a 1 both", "a 1 only=X\nb 1", "a 1 only=", "a 1 servers", ""} {
		f.Add(list)
	}
	f.Fuzz(func(t *testing.T, list string) {
		hosts, err := ParseHosts(list)
		var servers, voters bool
		for _, host := range hosts {
			if servers, voters = servers || host.Servers, voters || host.Voters; host.Cores < 1 || host.Port < 1 {
				t.Errorf("took %+v", host)
			}
		}
		if err == nil && (!servers || !voters) {
			t.Errorf("took %q", list)
		}
	})
}
