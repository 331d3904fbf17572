package holder

import (
	"bytes"
	"slices"

	"referendum/federation"
	"referendum/record"
	"referendum/wire"
)

// A question of topic Batch or Mix begins with the office's key set, which can be far longer than the
// rest. So an empty one stands for the last that the same replica has sent.

// WithoutKeys returns the body of such a question for a replica that has been sent its key set.
func WithoutKeys(body []byte) []byte {
	_, rest := splitKeys(body)
	return append(wire.AppendBytes(nil, nil), rest...)
}

func splitKeys(body []byte) (keys, rest []byte) {
	r := wire.NewReader(body)
	return r.Bytes(record.MaxKeySetSize), r.Rest()
}

// withKeys undoes WithoutKeys. It checks nothing, since the whole question is checked afterwards.
func (h *Holder) withKeys(from federation.ReplicaID, body []byte) []byte {
	keys, rest := splitKeys(body)
	if len(keys) == 0 {
		return slices.Concat(wire.AppendBytes(nil, h.keySets[from]), rest)
	}
	h.keySets[from] = bytes.Clone(keys)
	return body
}
