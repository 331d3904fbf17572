package simulation

import "referendum/sig"

// NotServed returns the credentials that a municipal office's sealed log lists as not served.
func (s *Simulation) NotServed(office, referendum int) (map[sig.PublicKey]bool, error) {
	_, entries, err := readLog(s.Running(office)[0], referendum)
	listed := map[sig.PublicKey]bool{}
	for _, entry := range entries {
		if entry.Request != nil {
			listed[entry.Request.Credential] = true
		}
	}
	return listed, err
}

// KeptOut returns the credentials whose notices a municipal office publishes.
func (s *Simulation) KeptOut(office, referendum int) (map[sig.PublicKey]bool, error) {
	notices, err := s.Running(office)[0].KeptOut(referendum)
	listed := map[sig.PublicKey]bool{}
	for _, notice := range notices {
		listed[notice.Credential] = true
	}
	return listed, err
}
