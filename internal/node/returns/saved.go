package returns

import (
	"referendum/federation"
	"referendum/record"
)

// FilingsIn returns those in an entry or an effect of an office's log. One of another package has none.
// It opens an entry as [Registry.Judge] does, and takes any new kind for one that officials handed in.
func FilingsIn(m *federation.Manifest, office int, data []byte) (filings []record.Filing) {
	r := &Registry{m: m, self: federation.ReplicaID{Office: office}}
	switch kind, body := split(data); kind {
	case 0:
	case kindEffect:
		for _, text := range parseEffect(data) {
			if f, err := record.TrustFiling(m, text); err == nil {
				filings = append(filings, f)
			}
		}
	case kindDelivery:
		if d, err := r.openDelivery(body); err == nil {
			return d.filings
		}
	default:
		if f, _, err := r.openFiling(kind, body); err == nil {
			return []record.Filing{f}
		}
	}
	return filings
}
