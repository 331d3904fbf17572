package simulation

import (
	"errors"

	"referendum/api"
	"referendum/record"
	"referendum/sig"
)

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

// KeptOut returns the credentials whose notices a municipal office publishes. Like any reader, it passes over a replica that is not ready.
func (s *Simulation) KeptOut(office, referendum int) (_ map[sig.PublicKey]bool, err error) {
	var notices []record.KeptOut
	for _, node := range s.Running(office) {
		if notices, err = node.KeptOut(referendum); !errors.Is(err, api.ErrNotReady) {
			break
		}
	}
	listed := map[sig.PublicKey]bool{}
	for _, notice := range notices {
		listed[notice.Credential] = true
	}
	return listed, err
}
