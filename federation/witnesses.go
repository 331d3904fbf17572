package federation

import "slices"

// witnessOffices is how many offices, besides its parent, remember how far an office's log has come.
const witnessOffices = 3

// WitnessOffices returns the other offices that remember how far an office's log has come: its
// [Manifest.Holders] and its parent. The holders lie evenly spaced in the manifest, which usually lists
// neighbours together, so that one outage or one restore strikes few of them.
// The parent lets an office close when they are all gone.
func (m *Manifest) WitnessOffices(office int) []int {
	offices := m.Holders(office)
	if parent := m.Offices[office].Parent; office != m.Top && !slices.Contains(offices, parent) {
		offices = append(offices, parent)
	}
	return offices
}

// Witnesses returns all replicas of an office's [Manifest.WitnessOffices].
func (m *Manifest) Witnesses(office int) (witnesses []ReplicaID) {
	for _, other := range m.WitnessOffices(office) {
		for replica := range m.Offices[other].Replicas {
			witnesses = append(witnesses, ReplicaID{other, replica})
		}
	}
	return witnesses
}

// Witnessed returns the offices that have a replica among their [Manifest.Witnesses].
func (m *Manifest) Witnessed(witness ReplicaID) (offices []int) {
	if !m.HasReplica(witness) {
		return nil
	}
	for _, step := range m.witnessSteps() {
		offices = append(offices, (witness.Office+len(m.Offices)-step)%len(m.Offices))
	}
	held := len(offices)
	for _, child := range m.Offices[witness.Office].Children {
		if !slices.Contains(offices[:held], child) {
			offices = append(offices, child)
		}
	}
	return offices
}

// witnessSteps returns how many places after an office its holders come.
func (m *Manifest) witnessSteps() (steps []int) {
	for i := 1; i <= witnessOffices; i++ {
		if step := i * len(m.Offices) / (witnessOffices + 1); step > 0 {
			steps = append(steps, step)
		}
	}
	return slices.Compact(steps)
}
