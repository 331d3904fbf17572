package keeping

import "testing"

func TestNextList(t *testing.T) {
	out := listsOf(firstOffice, firstOffice)
	for _, c := range []struct {
		name, present string
		lists         Lists
		want          Absence
		step          ListStep
	}{
		{"the first list", "xxx xxx", nil, nobody, ChangeList},
		{"the first list again", "xxx xxx", listsOf(nobody), nobody, RepeatList},
		{"all is well", "xxx xxx", settled, nobody, KeepList},
		{"an office is gone", "x.. xxx xxx", settled, firstOffice, ChangeList},
		{"one of two is gone", "x.. xxx", settled, nobody, KeepList},
		{"four of six are gone", "... ... ... ... xxx xxx", settled, Absence{Offices: marked("xxx")}, ChangeList},
		{"a change is finished first", "xxx xxx", listsOf(nobody, firstOffice), firstOffice, RepeatList},
		{"an office is back", "xx. xxx xxx", out, nobody, ChangeList},
		{"at most half are out", "... ...", out, firstOffice, KeepList},
		{"offices do not swap in one step", "xxx ...", out, nobody, ChangeList},
		{"a keeper is gone, and two offices are whole", ".xx xxx xxx", settled, nobody, KeepList},
		{"a keeper is gone, and one office is whole", ".xx xxx", settled, firstKeeper, ChangeList},
		{"a keeper is gone, and none is whole", ".xx", settled, firstKeeper, ChangeList},
	} {
		p, present := picture(c.present)
		seen := Attendance{Answered: present, Current: present, Present: present, PresentForOffice: present}
		if next, step := p.NextList(c.lists, seen); next != c.want || step != c.step {
			t.Errorf("%s: step %d to %+v", c.name, step, next)
		}
	}
}

func TestListGoesWithTheTailThatIsReplaced(t *testing.T) {
	l := listsOf(nobody, firstOffice, firstOffice).Put(3, []byte("ballot"))
	if got := l.LeftOut(); got != (LeftOut{Last: firstOffice, InEither: firstOffice, HasList: true}) {
		t.Errorf("left out are %+v", got)
	}
}
