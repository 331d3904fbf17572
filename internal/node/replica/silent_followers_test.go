package replica_test

import (
	"strings"
	"testing"
	"time"

	"referendum/internal/lab/known"
)

func TestEveryReplicaSaysWhyItsOfficeElectsNobody(t *testing.T) {
	known.Bug(t, "only-the-candidate-says-why", `replica \d says`)
	for lost := 2; lost <= 4; lost++ {
		g := newGroupIn(t, 1, newFederation(5, 3))
		g.settle()
		cutPower(g.keepers[:3*lost]...)
		g.machines[0].Kill()
		g.Run(10 * time.Second)
		for i := 1; i <= 2; i++ {
			if says := g.node(i).Status().Waiting; !strings.Contains(says, "keepers answer") {
				t.Errorf("without %d keeper offices, replica %d says %q", lost, i, says)
			}
		}
	}
}
