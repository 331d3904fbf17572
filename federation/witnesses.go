package federation

import "slices"

const (
	// witnessOffices is how many other offices remember how far an office's log has come.
	witnessOffices = 3
	// witnessesPerOffice is how many replicas of each do so.
	witnessesPerOffice = 3
)

// Witnesses returns the replicas of other offices that remember how far an
// office's log has come. There are nine, unless the federation has fewer than four
// offices. Their offices lie evenly spaced in the manifest, which usually lists
// neighbours together, so that one outage or one restore strikes few of them.
func (m *Manifest) Witnesses(office int) (witnesses []ReplicaID) {
	for _, step := range m.witnessSteps() {
		for replica := range witnessesPerOffice {
			witnesses = append(witnesses, ReplicaID{(office + step) % len(m.Offices), replica})
		}
	}
	return witnesses
}

// Witnessed returns the offices that have a replica among their [Manifest.Witnesses].
func (m *Manifest) Witnessed(witness ReplicaID) (offices []int) {
	if witness.Replica >= witnessesPerOffice {
		return nil
	}
	for _, step := range m.witnessSteps() {
		offices = append(offices, (witness.Office+len(m.Offices)-step)%len(m.Offices))
	}
	return offices
}

// witnessSteps returns how many places after an office its witnesses' offices come.
func (m *Manifest) witnessSteps() (steps []int) {
	for i := 1; i <= witnessOffices; i++ {
		if step := i * len(m.Offices) / (witnessOffices + 1); step > 0 {
			steps = append(steps, step)
		}
	}
	return slices.Compact(steps)
}
