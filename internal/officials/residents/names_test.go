package residents

import "testing"

func TestANameIsKnownInAnySpellingAndARelativesIsNot(t *testing.T) {
	for _, c := range []struct {
		listed, inBook string
		want           NameMatch
	}{
		{"KELLER, ANNA", "Anna Keller", WholeName},
		{"JOSE GARCIA", "José García", WholeName},
		{"Juerg Mueller", "Jürg Müller", WholeName},
		{"Jürg Müller", "JURG MULLER", WholeName},
		{"Soeren Strauss", "Søren Strauß", WholeName},
		{"LUKASZ WALESA", "Łukasz Wałęsa", WholeName},
		{"ΕΛΕΝΗ ΔΗΜΗΤΡΙΟΥ", "Ελένη Δημητρίου", WholeName},
		{"IŞIL YILDIZ", "Işıl Yıldız", WholeName},
		{"山田花子", "山田 花子", WholeName},
		{"林 花子", "林花子", WholeName},
		{"Annemarie D’Amico", "Anne-Marie DAmico", WholeName},
		{"ODOWD N", "Niamh O'Dowd", PartOfName},
		{"Anna Keller", "Anna Maria Keller", PartOfName},
		{"Bruno Keller", "Anna Keller", OtherName},
		{"Keller B.", "Anna Keller", OtherName},
		{"Keller K.", "Anna Keller", OtherName},
		{"Daniela Rossi", "Daniel Rossi", OtherName},
		{"Daniel Rossi", "Daniela Rossi", OtherName},
		{"John Smith Jr", "John Smith", OtherName},
		{"Femke de Boer", "Daan de Wit", OtherName},
		{"Colm O'Hara", "Niamh O'Dowd", OtherName},
		{"सुरेश कुमार", "सीता देवी", OtherName},
		{"रमा कुमार", "राम कुमार", OtherName},
		{"A. K.", "Anna Keller", OtherName},
		{"?", "Anna Keller", OtherName},
	} {
		if got := CompareNames(c.listed, c.inBook); got != c.want {
			t.Errorf("%q for %q: got %d, want %d", c.listed, c.inBook, got, c.want)
		}
	}
}

func TestAnInitialMakesNoOtherName(t *testing.T) {
	for listed, inBook := range map[string]string{
		"Paula D'Angelo": "Paul A. D'Angelo", "Paula Rossi": "Paul A. Rossi", "ROSSI, DANIELE": "Daniel E Rossi", "Ivan Berg": "I. van Berg",
	} {
		if CompareNames(listed, inBook) != OtherName {
			t.Errorf("%q is taken for %q", listed, inBook)
		}
	}
}
