package clerk

import "testing"

func TestANameIsKnownInAnySpellingAndARelativesIsNot(t *testing.T) {
	for _, c := range []struct {
		listed, inBook string
		want           nameMatch
	}{
		{"KELLER, ANNA", "Anna Keller", wholeName},
		{"JOSE GARCIA", "José García", wholeName},
		{"Juerg Mueller", "Jürg Müller", wholeName},
		{"Jürg Müller", "JURG MULLER", wholeName},
		{"Soeren Strauss", "Søren Strauß", wholeName},
		{"LUKASZ WALESA", "Łukasz Wałęsa", wholeName},
		{"ΕΛΕΝΗ ΔΗΜΗΤΡΙΟΥ", "Ελένη Δημητρίου", wholeName},
		{"IŞIL YILDIZ", "Işıl Yıldız", wholeName},
		{"山田花子", "山田 花子", wholeName},
		{"林 花子", "林花子", wholeName},
		{"Annemarie D’Amico", "Anne-Marie DAmico", wholeName},
		{"ODOWD N", "Niamh O'Dowd", partOfName},
		{"Anna Keller", "Anna Maria Keller", partOfName},
		{"Bruno Keller", "Anna Keller", otherName},
		{"Keller B.", "Anna Keller", otherName},
		{"Keller K.", "Anna Keller", otherName},
		{"Daniela Rossi", "Daniel Rossi", otherName},
		{"Daniel Rossi", "Daniela Rossi", otherName},
		{"John Smith Jr", "John Smith", otherName},
		{"Femke de Boer", "Daan de Wit", otherName},
		{"Colm O'Hara", "Niamh O'Dowd", otherName},
		{"सुरेश कुमार", "सीता देवी", otherName},
		{"रमा कुमार", "राम कुमार", otherName},
		{"A. K.", "Anna Keller", otherName},
		{"?", "Anna Keller", otherName},
	} {
		if got := compareNames(c.listed, c.inBook); got != c.want {
			t.Errorf("%q for %q: got %d, want %d", c.listed, c.inBook, got, c.want)
		}
	}
}

func TestAnInitialMakesNoOtherName(t *testing.T) {
	for listed, inBook := range map[string]string{
		"Paula D'Angelo": "Paul A. D'Angelo", "Paula Rossi": "Paul A. Rossi", "ROSSI, DANIELE": "Daniel E Rossi", "Ivan Berg": "I. van Berg",
	} {
		if compareNames(listed, inBook) != otherName {
			t.Errorf("%q is taken for %q", listed, inBook)
		}
	}
}
