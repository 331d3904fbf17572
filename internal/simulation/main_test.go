package simulation_test

import (
	"testing"

	"referendum/internal/cores"
)

func TestMain(m *testing.M) {
	defer cores.Take()()
	m.Run()
}
