package record

import (
	"referendum/federation"
	"referendum/lodging"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// ShowCut returns a cut together with its signed key set. Anyone who has the manifest can check that.
func ShowCut(keys *KeySet, cut *Cut) []byte { return cut.Append(wire.AppendBytes(nil, keys.Encode())) }

// OpenShownCut verifies all of what ShowCut made. The memo may be nil.
func OpenShownCut(m *federation.Manifest, shown []byte, memo *sig.Memo) (*lodging.Lane, *Cut, error) {
	r := wire.NewReader(shown)
	encodedKeys, cut := r.Bytes(MaxKeySetSize), ReadCut(r)
	if err := r.Done(); err != nil {
		return nil, nil, err
	}
	_, lane, err := OpenLane(m, cut.Office, cut.Referendum, encodedKeys, memo)
	if err != nil {
		return nil, nil, err
	}
	return lane, cut, cut.Check(lane, memo)
}

// OpenLane is [OpenKeySet] that also finds one of the set's lanes. Both indexes may come from outside.
func OpenLane(m *federation.Manifest, office, referendum int, encodedKeys []byte, memo *sig.Memo) (*KeySet, *lodging.Lane, error) {
	keys, err := OpenKeySet(m, office, encodedKeys, memo)
	if err != nil {
		return nil, nil, err
	}
	lane := keys.Lane(referendum)
	if lane == nil {
		return nil, nil, inconsistent("%s takes no lodgements in referendum number %d", m.Offices[office].ID, referendum)
	}
	return keys, lane, nil
}

// CheckBatchID verifies that a batch is the one that was asked for.
func CheckBatchID(lane *lodging.Lane, batch lodging.Batch, id sig.Digest) error {
	if lane.BatchID(batch) != id {
		return inconsistent("it is another batch than the one asked for")
	}
	return nil
}

// RunOfCut returns the [PoolRun] that a [CutBody] claims to be of. It checks nothing.
func RunOfCut(body []byte) shuffle.RunID {
	r := wire.NewReader(body)
	r.Version(version)
	return PoolRun(r.U32(), r.U32())
}
