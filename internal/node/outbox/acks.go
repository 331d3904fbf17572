package outbox

import "referendum/federation"

// Missing returns the replicas that still have to be told. They are those that have not answered,
// in each of the offices of which no majority has answered. One replica's answer is not enough, since it might lie.
func Missing[Answer any](m *federation.Manifest, answers map[federation.ReplicaID]Answer, offices ...int) (missing []federation.ReplicaID) {
	for _, office := range offices {
		o, before := &m.Offices[office], len(missing)
		for replica := range o.Replicas {
			id := federation.ReplicaID{Office: office, Replica: replica}
			if _, answered := answers[id]; !answered {
				missing = append(missing, id)
			}
		}
		if silent := len(missing) - before; len(o.Replicas)-silent >= o.Majority() {
			missing = missing[:before]
		}
	}
	return missing
}

// HasMajority reports whether a majority of an office's replicas have answered.
func HasMajority[Answer any](m *federation.Manifest, answers map[federation.ReplicaID]Answer, office int) bool {
	return len(Missing(m, answers, office)) == 0
}
