package unlinkability

import (
	"testing"

	"referendum/internal/lab/cores"
)

func TestMain(m *testing.M) {
	defer cores.Take()()
	cores.GiveWay()
	m.Run()
}
