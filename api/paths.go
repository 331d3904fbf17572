package api

import (
	"encoding/hex"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"referendum/federation"
	"referendum/shuffle"
)

// Prefix begins every path of the API, and gives its version.
const Prefix = "/v1/"

// ManifestParameter is the query parameter by which a client says which vote it
// asks about. Its value is the manifest's hash, in hex.
const ManifestParameter = "manifest"

// MaxSealWait is the longest that a replica keeps a request for a seal waiting.
const MaxSealWait = 30 * time.Second

// Path returns the path and query of a name. A replica that runs under another
// manifest answers it with ErrOtherVote.
func Path(m *federation.Manifest, name string) string {
	return Prefix + name + "?" + ManifestParameter + "=" + hex.EncodeToString(m.Hash[:])
}

// The names of what a replica publishes, relative to Prefix. An archive keeps
// each under the same name in the office's directory.
const (
	StatusName    = "status"
	ManifestName  = "manifest"
	RollName      = "roll"
	VerdictsName  = "verdicts"
	BlameDir      = "blame/"
	TranscriptDir = "transcripts/"
	DeclareName   = "declarations"
	ReferendumDir = "referenda/"

	// These lie in a referendum's directory, which is also the prefix of its
	// C2SP log.
	SealName       = "seal"
	CheckpointName = "checkpoint"
	SlotsName      = "slots"
	ConflictsName  = "conflicts"
	SignedName     = "signed"
	ChainName      = "chain"
	BatchDir       = "batches/"
)

// Grows reports whether a name is that of a list which can get longer even after
// the seal.
func Grows(name string) bool {
	return slices.Contains([]string{VerdictsName, ConflictsName, SignedName, KeptOutName, BoardsName, PaperName}, path.Base(name)) ||
		path.Base(path.Dir(name))+"/" == LateOrdersDir
}

func runName(dir string, run shuffle.RunID) string { return dir + run.String() }

// ReferendumName returns the full name of something in a referendum's directory.
func ReferendumName(m *federation.Manifest, referendum int, name string) string {
	return ReferendumDir + m.Referenda[referendum].ID + "/" + name
}

// C2SP's paths are those of package tlog without the height, and with "entries"
// for "data".
var (
	toC2SP   = strings.NewReplacer("tile/8/data/", "tile/entries/", "tile/8/", "tile/")
	fromC2SP = strings.NewReplacer("tile/entries/", "tile/8/data/", "tile/", "tile/8/")
)

func tileName(t tlog.Tile) string { return toC2SP.Replace(t.Path()) }

// ParseTileName reads the C2SP name of a tile, such as "tile/entries/001.p/47".
func ParseTileName(name string) (tlog.Tile, bool) {
	t, err := tlog.ParseTilePath(fromC2SP.Replace(name))
	return t, err == nil && tileName(t) == name
}
