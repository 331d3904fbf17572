package setup

import (
	"os"
	"reflect"
	"regexp"
	"testing"

	"referendum/internal/base/must"
)

// settingsOf returns the names of all settings and tables that a type reads from TOML.
func settingsOf(t reflect.Type) (names []string) {
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Map:
		return settingsOf(t.Elem())
	case reflect.Struct:
		for field := range t.Fields() {
			if name := field.Tag.Get("toml"); name != "" {
				names = append(names, name)
			}
			names = append(names, settingsOf(field.Type)...)
		}
	}
	return names
}

func TestTheReferenceHasEverySettingOfAPlan(t *testing.T) {
	page := must.Get(os.ReadFile("../../../docs/reference/plan.md"))
	for _, name := range settingsOf(reflect.TypeFor[plan]()) {
		if !regexp.MustCompile("`\\[*" + name + "[`.\\] ]").Match(page) {
			t.Errorf("docs/reference/plan.md does not explain %q", name)
		}
	}
}
