package holder

import (
	"referendum/federation"
	"referendum/lodging"
	"referendum/record"
	"referendum/wire"
)

// MixQuestion returns the body of a question of topic Mix.
func MixQuestion(keys *record.KeySet, b lodging.Batch, records []federation.Statement, deposits []lodging.Parcel) []byte {
	body := b.Append(wire.AppendBytes(nil, keys.Encode()))
	body = wire.AppendList(body, records, func(to []byte, s federation.Statement) []byte { return s.Append(to) })
	return lodging.AppendParcels(body, deposits)
}

func (h *Holder) askedToMix(from federation.ReplicaID, q Message) {
	var reply []byte
	var err error
	h.tasks.add(source{from, Mix}, task{q.Body, func() { reply, err = h.mix(from.Office, q) }, func() {
		if err != nil {
			h.Host.Log().Warn("refused to mix a batch", "from", h.m.ReplicaName(from), "error", err)
			return
		}
		h.answer(from, q, reply)
	}})
}

// mix runs outside any turn. It needs nothing of the log, since the records are proof enough.
// A batch always gives the same reply, so any replica may mix it, any number of times.
func (h *Holder) mix(office int, q Message) ([]byte, error) {
	r := wire.NewReader(q.Body)
	encodedKeys, b := r.Bytes(record.MaxKeySetSize), lodging.ReadBatch(r)
	records, deposits := wire.ReadList(r, federation.MaxKeepers, federation.ReadStatement), lodging.ReadParcels(r)
	if err := r.Done(); err != nil {
		return nil, err
	}
	keys, lane, err := record.OpenLane(h.m, office, q.Referendum, encodedKeys, h.Memo)
	if err != nil {
		return nil, err
	}
	if err := record.CheckCutRecords(lane, b, records, h.Memo); err != nil {
		return nil, err
	}
	secret, err := keys.HoldersLodgingSecret(h.self, h.Secrets)
	if err != nil {
		return nil, err
	}
	reply, err := lane.MixDeposits(secret, b, deposits)
	if err != nil {
		return nil, err
	}
	id := lane.BatchID(b)
	return reply.Append(id[:]), nil
}
