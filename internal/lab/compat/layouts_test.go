package compat

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/transport"
)

var pin = flag.Bool("pin", false, "write the layouts of this source to their file")

var (
	hasFormats = regexp.MustCompile(`^referendum/(federation|record|protocol|shuffle|lodging|elgamal|merkle|sig|wire|internal/node/.*|internal/transport)$`)
	isField    = regexp.MustCompile(`wire\.(Append|ReadList)|wire\.Reader\)\.(Bool|Bytes|Count|Duration|Fill|Rest|Take|U\d|Version)|binary\..*\.(Append|Put)`)
	isTag      = regexp.MustCompile(`(?i)^(kind|topic|purpose)|(version|header|mark)$`)
)

// TestNoFormatChangesUnderOneVersion is a tripwire. No run sends every kind of message, so it reads the source: the
// fields that each function writes or reads, in order, and the numbers and words that tell kinds and versions apart.
// It cannot see a field change its meaning.
func TestNoFormatChangesUnderOneVersion(t *testing.T) {
	t.Parallel()
	file, now := filepath.Join("layouts", fmt.Sprintf("manifest-%d-link-%d.txt", federation.Version, transport.LinkVersion)), layouts(t)
	if *pin {
		must.Do(os.WriteFile(file, []byte(strings.Join(now, "")), 0o600))
	}
	pinned := slices.Collect(strings.Lines(string(must.Get(os.ReadFile(file)))))
	if gone, added := without(pinned, now), without(now, pinned); gone+added != "" {
		t.Errorf("These layouts are gone:\n%sThese are new:\n%s"+
			"If any byte has changed, it may do so only under a new version of the manifest or of the links. If only the code has, show that with "+
			"TestTwoReleasesHoldOneVote and the last release, and run this test with -pin.", gone, added)
	}
}

// changedSinceTheLastRelease are the layouts of 0.11.0 that are gone, and why each may be.
var changedSinceTheLastRelease = []string{
	// The entry of a seal or a declaration may end with one more byte. One without it is read as before.
	"# rollup.openFilling",
	// A question has its deadlines only in manifest 7, and the head its waivers.
	"# federation.appendReferendum", "# federation.readReferendum", "# federation.readHead",
	// The answer to an announcement passes only between servers.
	"# extension.Peer",
	// A certificate of version 3 is still read, and keeps its rules.
	"CertificateVersion = 3\t# record",
	// The versions themselves.
	"Version = 6\t# federation", "LinkVersion = 3\t# transport",
	// A join may end with a time for each lane, but only under manifest 7. One without them keeps its bytes.
	"AppendU64 AppendU8\t# protocol.Append", "# protocol.ParseJoin",
	// A pulse may end with faint signs. One without them keeps its bytes.
	"# ballotbox.readPulse",
	// A follower's waiver passes only between servers. The stored ones are still read.
	"# keeping.IsWaiver", "# replica.giveWaiver", "# replica.receiveWaiver", "AppendU64\t# replica.poll",
	// A mandate may end with the mark of an accepted loss. One without it keeps its bytes.
	"# keeping.readMandate",
	// The messages of a refill pass only between servers. The last three are encoders of theirs: of equal layouts, only one is named.
	"# keeper.Encode", "# keeper.readAnswer", "# keeper.Decode", "Version = 4\t# keeper", "messageVersion = 7\t# replica", "# replica.receiveFetch",
	"# wire.AppendDuration", "# wire.AppendList", "# replica.header",
	// So does a note for a keeper, which no longer says whether a report is wanted.
	"# keeper.Encode", "# keeper.readTell",
	// And a replica's word of its cores, under the new version of its messages.
	"# replica.readCondition",
}

// A new version of the links excuses no change for clients or disks, and -pin does not write this test's file.
func TestEachLayoutOfTheLastReleaseStandsOrIsAccountedFor(t *testing.T) {
	t.Parallel()
	released := slices.Collect(strings.Lines(string(must.Get(os.ReadFile(filepath.Join("layouts", "manifest-6-link-3.txt"))))))
	excuses := slices.Clone(changedSinceTheLastRelease)
	for gone := range strings.Lines(without(released, layouts(t))) {
		if i := slices.IndexFunc(excuses, func(end string) bool { return strings.HasSuffix(gone, end+"\n") }); i >= 0 {
			excuses = slices.Delete(excuses, i, i+1)
		} else {
			t.Errorf("this layout is gone: %s", gone)
		}
	}
}

// without disregards each line's comment, so that a function may be renamed or moved.
func without(lines, others []string) (rest string) {
	count := map[string]int{}
	for _, line := range others {
		layout, _, _ := strings.Cut(line, "\t#")
		count[layout]++
	}
	for _, line := range lines {
		layout, _, _ := strings.Cut(line, "\t#")
		if count[layout]--; count[layout] < 0 {
			rest += line
		}
	}
	return rest
}

// A listed is what `go list` says of a package.
type listed struct {
	ImportPath, Dir, Export string
	GoFiles                 []string
}

func layouts(t *testing.T) (lines []string) {
	list := exec.CommandContext(t.Context(), "go", "list", "-deps", "-export", "-json=ImportPath,Dir,Export,GoFiles", "referendum/internal/server")
	packages, positions := map[string]listed{}, token.NewFileSet()
	for decoder := json.NewDecoder(bytes.NewReader(must.Get(list.Output()))); decoder.More(); {
		var p listed
		must.Do(decoder.Decode(&p))
		packages[p.ImportPath] = p
	}
	checker := types.Config{Importer: importer.ForCompiler(positions, "gc", func(path string) (io.ReadCloser, error) { return os.Open(packages[path].Export) })}
	for path, p := range packages {
		if !hasFormats.MatchString(path) {
			continue
		}
		var files []*ast.File
		for _, name := range p.GoFiles {
			files = append(files, must.Get(parser.ParseFile(positions, filepath.Join(p.Dir, name), nil, parser.SkipObjectResolution)))
		}
		info := &types.Info{Uses: map[*ast.Ident]types.Object{}, Types: map[ast.Expr]types.TypeAndValue{}}
		checked := must.Get(checker.Check(path, positions, files, info))
		lines = slices.Concat(lines, tagsOf(checked), layoutsOf(files, info))
	}
	slices.Sort(lines)
	return lines
}

func tagsOf(p *types.Package) (lines []string) {
	for _, name := range p.Scope().Names() {
		if constant, ok := p.Scope().Lookup(name).(*types.Const); ok && isTag.MatchString(name) {
			lines = append(lines, fmt.Sprintf("%s = %s\t# %s\n", name, constant.Val().ExactString(), p.Name()))
		}
	}
	return lines
}

func layoutsOf(files []*ast.File, info *types.Info) (lines []string) {
	for _, file := range files {
		for _, declaration := range file.Decls {
			if function, ok := declaration.(*ast.FuncDecl); ok {
				if fields := fieldsOf(function, info); fields != nil {
					lines = append(lines, fmt.Sprintf("%s\t# %s.%s\n", strings.Join(fields, " "), file.Name, function.Name))
				}
			}
		}
	}
	return lines
}

// fieldsOf returns nil unless a function encodes or decodes something. An array that it slices counts as a field.
func fieldsOf(function *ast.FuncDecl, info *types.Info) (fields []string) {
	encodes := false
	for node := range ast.Preorder(function) {
		switch node := node.(type) {
		case *ast.Ident:
			if called, ok := info.Uses[node].(*types.Func); ok && isField.MatchString(called.FullName()) {
				fields, encodes = append(fields, called.Name()), true
			}
		case *ast.SliceExpr:
			if array, ok := info.TypeOf(node.X).Underlying().(*types.Array); ok {
				fields = append(fields, fmt.Sprintf("[%d]", array.Len()))
			}
		}
	}
	if !encodes {
		return nil
	}
	return fields
}
