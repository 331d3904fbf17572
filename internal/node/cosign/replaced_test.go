package cosign

import (
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
)

func TestASignatureByAKeyThatIsNotYetLoggedIsNotCalledFalseAndCountsLater(t *testing.T) {
	var log strings.Builder
	o, id := newOffice(t, 3), federation.ReplicaID{Replica: 1}
	o.Trace(&log)
	o.machines[2].Kill()
	m := o.fed.Manifest
	a, key := o.fed.Amendment(id, "moved.invalid:7100")
	o.at(1).Signer = federation.NewSigner(m, id, key)
	o.at(1).Offer(purpose, body, 0)
	o.at(0).Collect(purpose, body, o.check)
	if o.expect(time.Second, 0); !strings.Contains(log.String(), "yet to log") {
		t.Errorf("the log says: %s", &log)
	}
	must.Do(m.Amend(m.EncodeAmendments(a)))
	o.expect(5*time.Second, 1)
}
