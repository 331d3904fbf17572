package residents

import (
	"archive/zip"
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"referendum/internal/base/must"
)

func faultyLines(t *testing.T, text string) (residents int, lines []int) {
	summary, faults, err := check(t, text)
	if err == nil {
		return summary.Residents, nil
	}
	for _, fault := range faults {
		lines = append(lines, fault.Line)
	}
	if lines == nil {
		t.Errorf("%q: %v", text, err)
	}
	return 0, slices.Compact(lines)
}

func TestEveryLineIsAResidentOrIsNamed(t *testing.T) {
	const head = "id,name,office,street\n"
	for name, c := range map[string]struct {
		text      string
		residents int
		faulty    []int
	}{
		"ditto marks":             {text: head + "1,Ann,A,Quay\n2,Bo,A,\"\n3,Cy,A,Hill\n4,Di,A,\"\n", faulty: []int{3}},
		"adjacent ditto marks":    {text: "street,id,name,office\n\",1,Ann,A\n\",2,Bo,A\n", faulty: []int{2}},
		"two stray marks":         {text: head + "1,Ann,A,\"Rose Cottage\n2,Bo,A,The Mill\"\n", faulty: []int{2}},
		"an address of lines":     {text: head + "1,Ann,A,\"c/o Lind\n12, Mill Lane, Port\"\n2,Bo,A,\"\nQuay\"\n", residents: 2},
		"short rows swallowed":    {text: "id,name,office,street,note\n1,Ann,A,Quay,\"moved\n22,Bo,A,Casa Rosa\"\n", faulty: []int{2}},
		"a number comes first":    {text: head + "2000,Luc,A,\"Flat 4\n12, rue de la Paix, 69001, Lyon\"\n", residents: 1},
		"an empty first line":     {text: head + "2000,Luc,A,\"\nVia Roma 1, 00100 Roma, RM\"\n", residents: 1},
		"a place of four letters": {text: head + "2000,Luc,A,\"Via Verdi 3\nBern, BE, CH\"\n", residents: 1},
		"falling ids":             {text: head + "18,A,A\n17,B,A\n16,C,A\n15,D,A\n14,E,A\n13,F,A\n12,G,A\n11,H,A\n10,I,A\n9,J,A\n", residents: 10},
		"three kinds of ends":     {text: "id,name,office,street\r1,Ann,A,\"4\nQuay\"\r2,Bo,A,x\n3,Cy,A,x\r\n4,Di,A,x\r", residents: 4},
		"a heading of lines":      {text: "id;name;office;\"Date of\r\nbirth\"\r\n1;Ann;A;x\r\n", residents: 1},
		"a shifted last row":      {text: "id,office,name,street,flat\n1,A,Bo,Quay,2\n2,A,Lind, Ann,Hill,\n", faulty: []int{3}},
		"a shifted first row":     {text: "id,office,name,street,flat\n2,A,Lind, Ann,Hill,\n1,A,Bo,Quay,2\n", faulty: []int{2}},
		"a separator ends rows":   {text: head + "1,Ann,A,Quay,\n2,Bo,A,,\n", residents: 2},
		"half a row above":        {text: "17,Ann\n" + head + "1,Bo,A\n", faulty: []int{1}},
		"a count below":           {text: head + "0101,Ann,A\n0102,Bo,A\n2,residents in all,A\n", faulty: []int{4}},
		"an office's count":       {text: head + "0101,Ann,B\n0102,Bo,A\n0103,Cy,A\n2,in this office,A\n", faulty: []int{5}},
		"counts of two offices":   {text: head + "0101,Ann,B\n0102,Bo,B\n2,here,B\n0103,Cy,A\n0104,Di,A\n0105,Ed,A\n3,here,A\n", faulty: []int{4, 8}},
		"a low id among others":   {text: head + "117,Ann,A\n25,Bo,A\n231,Cy,A\n3,Di,A\n112,Ed,A\n", residents: 5},
		"a file's name above":     {text: "Export_20310108\n" + head + "1001,Ann,A\n", residents: 1},
		"a time above":            {text: "2031-01-08T10:00:00\n" + head + "1001,Ann,A\n", residents: 1},
		"a Japanese title":        {text: "選挙人名簿2031年1月\n" + head + "1001,Ann,A\n", residents: 1},
		"a title with commas":     {text: "Register of North Town, as of January 8, 2031\n" + head + "1001,Ann,A\n", residents: 1},
		"headings of groups":      {text: "Person,,Address,\n" + head + "1001,Ann,A\n", residents: 1},
		"a whole row above":       {text: "AB 101,Ann,A\nfaced,Bo,A\n" + head + "j7,Cy,A\n", faulty: []int{1, 2}},
		"a total below":           {text: head + "1,Ann,A\n7,Total,A\n", faulty: []int{3}},
		"ids from zero":           {text: head + "0,Ann,A\n1,Bo,A\n2,Cy,A\n3,Di,A\n", residents: 4},
		"a page's foot":           {text: head + "AB 101,Ann,A\nABC 102,Bo,A\nPage 1 of 1,The registry,A\n", faulty: []int{4}},
		"a small exponent":        {text: head + "1e+05,Ann,A\n", faulty: []int{2}},
		"an id of the reserve":    {text: head + "reserve-1,Ann,A\n", faulty: []int{2}},
		"offices that fold":       {text: head + "1,Ann,1-12\n2,Bo,11-2\n", faulty: []int{3}},
		"a penthouse":             {text: head + "1,Ann,A,#PH\n", residents: 1},
	} {
		if residents, faulty := faultyLines(t, c.text); residents != c.residents || !slices.Equal(faulty, c.faulty) {
			t.Errorf("%s: %d residents, and faults on the lines %v", name, residents, faulty)
		}
	}
}

func TestStrayMarksAreFoundWhateverTheIDs(t *testing.T) {
	ids := []string{"7", "82", "1532", "98 A", "AB 101", "xkq"}
	for _, separator := range []string{",", ", ", ";", "; ", "\t"} {
		for _, rows := range []string{
			`A|Bo|"Rose Cottage|x/Z|Cy|Old Mill"|x`, `A|Bo|"|x/Z|Cy|"|x`, `A|Bo|"Flat 2/Mill Lane"|"/Z|Cy|y|"`, `A|Bo|x|"moved/Z|Cy"`,
		} {
			for n := range len(ids) * len(ids) {
				text := strings.NewReplacer("|", separator, "/", "\n", "A", ids[n%len(ids)], "Z", ids[n/len(ids)]).Replace("id|name|street|note/" + rows)
				if _, err := Check(t.Context(), List{Reader: strings.NewReader(text), Office: "N", AnyID: true}); err == nil {
					t.Fatalf("%q has no fault", text)
				}
			}
		}
	}
}

func TestAnAddressIsNoFaultAndIsNamedIfItCouldBeRows(t *testing.T) {
	const text = "id,name,street,note\n17,Ann,\"c/o X\n12, High St\",x\n18,Bo,\"Flat 2\n19\",x\n"
	summary, err := Check(t.Context(), List{Reader: strings.NewReader(text), Office: "N"})
	if err != nil || summary.Residents != 2 || !slices.Equal(summary.Joined.Lines, []int{2}) {
		t.Errorf("got %+v, %v", summary, err)
	}
}

func TestProseIsTakenForRowsOnlyByAnOfficeBetweenTheMarks(t *testing.T) {
	const head = "id,name,street,office\n1,Al,Mill Rd,NORTH\n2,Di,Mill Rd,SOUTH\n"
	for street, sound := range map[string]bool{
		"12, High St\nOldtown, Shire, AB1 2CD": true,
		"x, NORTH\n4, Bo, y":                   false,
		"x, SOUTH\n4, Bo, y":                   false,
		"x, EAST\n4, Bo, y, SOUTH\n5, Cy, z":   false,
	} {
		summary, err := Check(t.Context(), List{Reader: strings.NewReader(head + "3,Ann,\"" + street + "\",NORTH\n")})
		if (err == nil) != sound || sound && !slices.Equal(summary.Joined.Lines, []int{4}) {
			t.Errorf("%q: got %+v, %v", street, summary, err)
		}
	}
}

func TestNoRowOfAnyTableIsPassedOver(t *testing.T) {
	for text, want := range map[string]string{
		"BNC-1\nid\nRSS-3\n":                              "line 1: this looks like a row",
		"BNC-1,\nid,note\nRSS-3,x\n":                      "line 1: this looks like a row",
		"id,note\nA1,\"\nA2,x\nA3,\"\n":                   "line 2: a quotation mark",
		"id,note\n110 456 789,\"\n111 456 789,\"\n":       "line 2: a quotation mark",
		"id,note\n7,\"\n1234,\"\n":                        "line 2: a quotation mark",
		"id,note\n100010,\"Via Verdi 3\n6900, Lugano\"\n": "<nil>",
		"id,note\nA1,x\nnote,id\nx,A2\n":                  "line 3: this is a second header",
		"On paper\nid,note\nA1,\"x\ny, z\"\n":             "<nil>",
	} {
		if _, err := ReadColumns(strings.NewReader(text), "", "id"); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestCellsThatReadAsSomethingElseAreNamed(t *testing.T) {
	const name, office = `<c r="B9" t="inlineStr"><is><t>Bo</t></is></c>`, `<c r="C9" t="inlineStr"><is><t>A</t></is></c>`
	for cells, faulty := range map[string][]int{
		`<c r="A9"><f>"9"</f><v></v></c><c r="B9" t="str"><f>"Bo"</f></c>`:             {9},
		`<c r="A9" t="str"><f>""</f><v></v></c>`:                                       nil,
		`<c r="A9"><v>4100200300400567</v></c>` + name + office:                        {9},
		`<c r="A9" t="inlineStr"><is><t>4100200300400567</t></is></c>` + name + office: nil,
		`<c r="A9" t="str"><f>"9"</f><v>9</v></c>` + name + office:                     nil,
	} {
		sheet := edited("</sheetData>", `<row r="9">`+strings.ReplaceAll(cells, `"A9"><v>`, `"A9" s="1"><v>`)+`</row></sheetData>`, false)
		var lines []int
		_, err := Check(t.Context(), List{Reader: sheet, Sheet: "Sheet1", Fault: func(f Fault) { lines = append(lines, f.Line) }})
		if !slices.Equal(slices.Compact(lines), faulty) || (err == nil) != (faulty == nil) {
			t.Errorf("%s: faults on the lines %v, %v", cells, lines, err)
		}
	}
}

func TestAQueryInAWorkbookIsNotRead(t *testing.T) {
	whole := workbook(func(*excelize.File) {}).Bytes()
	var with bytes.Buffer
	out := zip.NewWriter(&with)
	for _, part := range must.Get(zip.NewReader(bytes.NewReader(whole), int64(len(whole)))).File {
		must.Do(out.Copy(part))
	}
	must.Get(must.Get(out.Create("customXml/item1.xml")).Write([]byte("\xff\xfe<\x00a\x00/\x00>\x00")))
	must.Do(out.Close())
	if summary, err := Check(t.Context(), List{Reader: &with}); err != nil || summary.Residents != 3 {
		t.Errorf("got %+v, %v", summary, err)
	}
}

func TestALineThatIsShorterThanEveryRowIsNoRow(t *testing.T) {
	for address, sound := range map[string]bool{
		"1 Mill Lane\nNorthby,NY 10001": true, "Via dei Pini,12\nBorgonuovo,RM": true, "1 Mill Lane,\nNorthby,": true, "Rose Cottage\n9,Di,Mill": false,
	} {
		summary, err := Check(t.Context(), List{Reader: strings.NewReader("id,name,address\n1,Al,\"" + address + "\"\n2,Bo,Quay\n"), Office: "N"})
		if (err == nil) != sound || sound && !slices.Equal(summary.Joined.Lines, []int{2}) {
			t.Errorf("%q: got %+v, %v", address, summary, err)
		}
	}
}
