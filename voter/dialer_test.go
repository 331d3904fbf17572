package voter

import (
	"testing"

	"referendum/federation"
)

func TestVotersOfADeadReplicaSpreadOverTheOthers(t *testing.T) {
	const voters, replicas = 9000, federation.MaxReplicas
	var firsts [replicas]int
	var seconds [replicas][replicas]int
	for seed := range uint64(voters) {
		var d dialer
		for i := range replicas {
			d.replicas = append(d.replicas, federation.ReplicaID{Replica: i})
		}
		d.spread(seed)
		first, second := d.replicas[d.next].Replica, d.replicas[d.after(d.next)].Replica
		firsts[first]++
		seconds[first][second]++
	}
	near := func(got, want int) bool { return got > want*4/5 && got < want*5/4 }
	for first, count := range firsts {
		if want := min(first+1, 2) * voters / (2*replicas - 1); !near(count, want) {
			t.Errorf("%d voters begin at replica %d, want about %d", count, first, want)
		}
		for second, turned := range seconds[first] {
			if second != first && !near(turned, count/(replicas-1)) {
				t.Errorf("%d of replica %d's %d voters turn to replica %d", turned, first, count, second)
			}
		}
	}
}
