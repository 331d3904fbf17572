// Package echtest reads and validates deliveries of eCH-0252, for tests. It shares no type with the writer.
package echtest

import (
	"bytes"
	"encoding/xml"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"referendum/internal/base/must"
)

// Folder has the standard's schemas and a canton's delivery, which are no part of this project.
var Folder = flag.String("swiss", "", "a `directory` with the folders ech-0252-schemas and ech-0252-samples; the tests that use it need xmllint")

// A Vote is one question of a delivery.
type Vote struct {
	ID       string   `xml:"vote>voteIdentification"`
	Main     string   `xml:"vote>mainVoteIdentification"`
	Register string   `xml:"vote>otherIdentification>idName"`
	Number   string   `xml:"vote>otherIdentification>id"`
	Level    string   `xml:"vote>domainOfInfluence>domainOfInfluenceType"`
	District string   `xml:"vote>domainOfInfluence>domainOfInfluenceIdentification"`
	Titles   []string `xml:"vote>voteTitleInformation>voteTitle"`
	Majority int      `xml:"vote>decisiveMajority"`
	SubType  int      `xml:"vote>voteSubType"`
	Circles  []Circle `xml:"countingCircleInfo"`
}

// A Circle is one counting circle.
type Circle struct {
	ID      string `xml:"countingCircle>countingCircleId"`
	Name    string `xml:"countingCircle>countingCircleName"`
	Figures Result `xml:"resultData"`
}

// A Result is a circle's figures. It is zero if there are none.
type Result struct {
	Voters     int     `xml:"countOfVotersInformation>countOfVotersTotal"`
	Subtotals  []int   `xml:"countOfVotersInformation>subtotalInfo>countOfVoters"`
	Types      []int   `xml:"countOfVotersInformation>subtotalInfo>voterType"`
	Complete   bool    `xml:"isFullyCounted"`
	CompleteV1 bool    `xml:"fullyCountedTrue"`
	Turnout    float64 `xml:"voterTurnout"`
	Received   int     `xml:"receivedVotes"`
	Invalid    int     `xml:"receivedInvalidVotes"`
	Blank      int     `xml:"receivedBlankVotes"`
	Empty      int     `xml:"receivedEmptyVotes"` // as Graubünden calls those, against the schema
	Valid      int     `xml:"receivedValidVotes"`
	Yes        int     `xml:"countOfYesVotes"`
	No         int     `xml:"countOfNoVotes"`
}

// String has all but the subtotals, whatever the version.
func (r Result) String() string {
	return fmt.Sprintf("%d of %d (%.2f%%): %d invalid, %d blank, %d valid, %d to %d, complete %v",
		r.Received, r.Voters, r.Turnout, r.Invalid, r.Blank+r.Empty, r.Valid, r.Yes, r.No, r.Complete || r.CompleteV1)
}

// Read returns the questions of a delivery.
func Read(t testing.TB, delivery []byte) []Vote {
	t.Helper()
	var all struct {
		Votes []Vote `xml:"voteBaseDelivery>voteInfo"`
	}
	if err := xml.Unmarshal(delivery, &all); err != nil {
		t.Fatal(err)
	}
	return all.Votes
}

// Validate holds a delivery against the schema of a version, if the [Folder] is given.
func Validate(t testing.TB, version int, delivery []byte) {
	t.Helper()
	if *Folder == "" {
		return
	}
	// Version 2 imports the other schemas by their addresses, so a catalogue leads from each to its file.
	schemas := must.Get(filepath.Abs(filepath.Join(*Folder, "ech-0252-schemas")))
	catalogue := []byte(`<catalog xmlns="urn:oasis:names:tc:entity:xmlns:xml:catalog">`)
	for _, file := range must.Get(filepath.Glob(filepath.Join(schemas, "eCH-*-*-*.xsd"))) {
		name := strings.Split(filepath.Base(file), "-")
		catalogue = fmt.Appendf(catalogue, `<uri name="http://www.ech.ch/xmlns/eCH-%s/%s/%s" uri=%q/>`, name[1], name[2], filepath.Base(file), file)
	}
	path := filepath.Join(t.TempDir(), "catalogue.xml")
	must.Do(os.WriteFile(path, append(catalogue, "</catalog>"...), 0o600))
	lint := exec.CommandContext(t.Context(), "xmllint", "--nonet", "--noout", "--schema", filepath.Join(schemas, fmt.Sprintf("eCH-0252-%d-0.xsd", version)), "-")
	lint.Env, lint.Stdin = append(os.Environ(), "XML_CATALOG_FILES="+path), bytes.NewReader(delivery)
	if said, err := lint.CombinedOutput(); err != nil {
		t.Errorf("version %d is not valid: %v\n%s", version, err, said)
	}
}
