//go:build !linux

package narrow

import (
	"context"
	"errors"
)

// Apart fails, since only Linux has network namespaces.
func Apart(context.Context, ...string) error { return errors.New("a limit on packets needs Linux") }
