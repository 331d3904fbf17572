//go:build !casting

package api

import "referendum/record"

// Checkpoint returns the signed C2SP checkpoint that goes with a municipal seal.
func (r Reader) Checkpoint(seal *record.Seal) ([]byte, error) {
	return read(r, ReferendumName(r.Manifest, seal.Referendum, CheckpointName), maxCheckpointSize, func(body []byte) ([]byte, error) {
		return body, seal.CheckCheckpoint(r.Manifest, body)
	})
}
