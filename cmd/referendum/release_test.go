package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

func TestTheReleaseHasItsChangelogAndItsFixtures(t *testing.T) {
	changelog, err := os.ReadFile("../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	if newest := regexp.MustCompile(`(?m)^## \d.*`).Find(changelog); string(newest) != "## "+release {
		t.Errorf("the release is %s, and the newest in the changelog is %q", release, newest)
	}
	if _, err := os.Stat(filepath.Join("../../internal/lab/compat/testdata", release)); err != nil {
		t.Error(err)
	}
}

func TestTheProgramLinksNoPackageForTests(t *testing.T) {
	linked, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	if found := regexp.MustCompile(`(?m)^referendum/.*test$`).FindAll(linked, -1); found != nil {
		t.Errorf("it links %s", found)
	}
}
