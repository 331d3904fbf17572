package elgamal

import (
	"errors"

	"referendum/internal/base/group"
)

// ErrFalse means that a part, a sum, a share or a count is not what it claims to be.
var ErrFalse = errors.New("false")

type (
	point  = group.Point
	number = group.Number
)

const size = group.Size
