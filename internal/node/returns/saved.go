package returns

import (
	"referendum/federation"
	"referendum/record"
)

// FilingsIn returns those in an entry or an effect of an office's log. One of another package has none.
func FilingsIn(m *federation.Manifest, office int, data []byte) (filings []record.Filing) {
	var texts [][]byte
	switch kind, body := split(data); kind {
	case kindFiling:
		texts = [][]byte{body}
	case kindEffect:
		texts = parseEffect(data)
	case kindDelivery:
		r := &Registry{m: m, self: federation.ReplicaID{Office: office}}
		if d, err := r.openDelivery(body); err == nil {
			return d.filings
		}
	}
	for _, text := range texts {
		if f, err := record.TrustFiling(m, text); err == nil {
			filings = append(filings, f)
		}
	}
	return filings
}
