package public

import (
	"encoding/hex"
	"fmt"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"referendum/federation"
	"referendum/shuffle"
)

// Prefix begins every path of the API, and gives its version.
const Prefix = "/v1/"

// The names of what a replica publishes, relative to Prefix. An archive keeps
// each under the same name in the office's directory.
const (
	statusName    = "status"
	manifestName  = "manifest"
	rollName      = "roll"
	verdictsName  = "verdicts"
	blameDir      = "blame/"
	transcriptDir = "transcripts/"
	declareName   = "declarations"
	referendumDir = "referenda/"

	// These lie in a referendum's directory, which is also the prefix of its
	// C2SP log.
	sealName       = "seal"
	checkpointName = "checkpoint"
	slotsName      = "slots"
	conflictsName  = "conflicts"
	proofsName     = "proofs"
)

// Grows reports whether a name is that of a list which can get longer even after
// the seal.
func Grows(name string) bool {
	return name == verdictsName || strings.HasSuffix(name, "/"+conflictsName)
}

func runName(dir string, run shuffle.RunID) string { return dir + run.String() }

func referendumName(m *federation.Manifest, referendum int, name string) string {
	return referendumDir + m.Referenda[referendum].ID + "/" + name
}

// C2SP's paths are those of package tlog without the height, and with "entries"
// for "data".
var (
	toC2SP   = strings.NewReplacer("tile/8/data/", "tile/entries/", "tile/8/", "tile/")
	fromC2SP = strings.NewReplacer("tile/entries/", "tile/8/data/", "tile/", "tile/8/")
)

func tileName(t tlog.Tile) string { return toC2SP.Replace(t.Path()) }

func parseTileName(name string) (tlog.Tile, bool) {
	t, err := tlog.ParseTilePath(fromC2SP.Replace(name))
	return t, err == nil && tileName(t) == name
}

// parseHash reads the 32 bytes of a run id or a token from a path.
func parseHash(text string) ([32]byte, error) {
	b, err := hex.DecodeString(text)
	if err != nil || len(b) != 32 {
		return [32]byte{}, fmt.Errorf("%w: want 64 hexadecimal digits", ErrRefused)
	}
	return [32]byte(b), nil
}
