package scenario

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"referendum/scenarios"
)

// A Source is all that a scenario is made from, in a form that can be handed
// to another process.
type Source struct {
	Text  []byte
	Files map[string][]byte
	Seed  *int64         // if set, it takes the place of the scenario's
	Doors map[string]int // the same
}

// Read reads the scenario at path and the files that it names. Without a path
// it reads the built-in town.
func Read(path string) (Source, error) {
	name, read := scenarios.Town, readFile(scenarios.BuiltIn.ReadFile)
	if path != "" {
		name = filepath.Base(path)
		read = func(name string) ([]byte, error) {
			if !filepath.IsAbs(name) {
				name = filepath.Join(filepath.Dir(path), name)
			}
			return os.ReadFile(name)
		}
	}
	text, err := read(name)
	if err != nil {
		return Source{}, err
	}
	source := Source{Text: text, Files: map[string][]byte{}}
	_, err = load(text, func(name string) (content []byte, err error) {
		source.Files[name], err = read(name)
		return source.Files[name], err
	})
	if err != nil {
		return Source{}, fmt.Errorf("scenario %s: %w", name, err)
	}
	return source, nil
}

// Load parses and checks the scenario.
func (source Source) Load() (*Scenario, error) {
	s, err := load(source.Text, func(name string) ([]byte, error) {
		if content, found := source.Files[name]; found {
			return content, nil
		}
		return nil, fs.ErrNotExist
	})
	if err == nil && source.Seed != nil {
		s.Seed = *source.Seed
	}
	if err == nil && len(source.Doors) > 0 {
		s.Doors = source.Doors
		err = s.checkDoors()
	}
	return s, err
}
