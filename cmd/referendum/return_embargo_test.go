package main

import (
	"fmt"
	"strings"
	"testing"

	"referendum/api"
	"referendum/internal/node/returns"
)

func TestAReturnUnderTheEmbargoIsNotCalledUnknown(t *testing.T) {
	t.Parallel()
	for want, err := range map[string]error{"NOT TAKEN yet": fmt.Errorf("%w: %s", api.ErrNotReady, returns.EmbargoWords), "NOT KNOWN": api.ErrNotReady} {
		if got := whyNotFiled(err); !strings.HasPrefix(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
