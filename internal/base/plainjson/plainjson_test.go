package plainjson_test

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/base/plainjson"
)

type sample struct {
	Number int             `json:"number"`
	Text   string          `json:"text,omitempty"`
	Yes    bool            `json:"yes"`
	At     time.Time       `json:"at,omitzero"`
	More   map[int]*sample `json:"more"`
	List   []*sample       `json:"list"`
}

func draw(rng *rand.Rand, depth int) *sample {
	s := &sample{Number: rng.IntN(1<<40) - 1<<39, Text: strings.Repeat("é\"<\n🗳", rng.IntN(3)), Yes: rng.IntN(2) == 0}
	if rng.IntN(2) == 0 {
		s.At = time.UnixMilli(rng.Int64N(1 << 41)).UTC()
	}
	if depth > 0 {
		s.More = map[int]*sample{-1: nil, rng.IntN(99): draw(rng, depth-1)}
		s.List = []*sample{draw(rng, depth-1), nil}
	}
	return s
}

func TestItAgreesWithTheStandardLibrary(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		var read, written sample
		want := draw(rng, rng.IntN(3))
		must.Do(plainjson.Unmarshal(must.Get(json.Marshal(want)), &read))
		must.Do(json.Unmarshal(plainjson.Marshal(want), &written))
		if !reflect.DeepEqual(&read, want) || !reflect.DeepEqual(&written, want) {
			t.Fatalf("%+v is read as %+v, and written as %+v", want, read, written)
		}
	}
	if got := string(plainjson.Marshal([][2]uint64{{1, 2}})); got != "[[1,2]]" {
		t.Errorf("a list is written as %s", got)
	}
	for _, bad := range []string{``, `{`, `[]`, `7`, `{"number":1.5}`, `{"number":"1"}`, `{"text":1}`, `{"yes":{}}`, `{"at":"soon"}`, `{"at":1}`, `{"list":{}}`, `{"list":[1]}`, `{"more":{"x":null}}`} {
		if plainjson.Unmarshal([]byte(bad), new(sample)) == nil {
			t.Errorf("it takes %q", bad)
		}
	}
}

func TestInWebAssembly(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil || runtime.GOOS == "js" {
		t.Skip("there is no Node to start")
	}
	root := strings.TrimSpace(string(must.Get(exec.Command("go", "env", "GOROOT").Output())))
	// The loader has little room for the environment.
	loader := "env -i 'PATH=" + os.Getenv("PATH") + "' " + filepath.Join(root, "lib", "wasm", "go_js_wasm_exec")
	test := exec.Command("go", "test", "-exec", loader, "-run", "TestItAgrees", ".")
	test.Env = append(os.Environ(), "GOOS=js", "GOARCH=wasm")
	if output, err := test.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}
