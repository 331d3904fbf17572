package federation

import (
	"encoding/binary"
	"fmt"
)

// Card returns the number that a letter shows as a barcode. The code cannot be worked out from it,
// and it cannot be worked out from the public roll, so only the poll book says whose it is.
// Its letter keeps a spreadsheet from rounding it, and is on the same key of all common keyboards.
func (c Credential) Card() string {
	digest := c.digest("referendum credential card 1\n")
	return fmt.Sprintf("C%018d", binary.BigEndian.Uint64(digest[:])%1e18)
}
