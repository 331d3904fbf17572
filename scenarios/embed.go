// Package scenarios holds the public rehearsal scenarios, and builds the
// smallest of them into the binary.
package scenarios

import "embed"

// Town is the name in [BuiltIn] of the scenario that runs when none is given.
const Town = "town.json"

// BuiltIn holds the town scenario and its offices.
//
//go:embed town.json town.csv
var BuiltIn embed.FS
