package ifma

// This file has the products that give each lane a result of its own. No time depends on a scalar.

// Windows has, in lane i of window w, a point times (i + 1)·16ʷ. Its multiples then need no doubling.
type Windows [windows]prepared

// NewWindows returns those of a point.
func NewWindows(p *Point) *Windows {
	d, table := new(desk), new(Windows)
	for lane := range lanes {
		d.sum.set(lane, new(Sum(lane+1, func(int) *Point { return p })))
	}
	for w := range table {
		table[w].from(&d.sum)
		double(&d.sum, &d.room, 4)
	}
	return table
}

// addMultiples adds a multiple of one point to each of the first lanes of d.sum.
func (d *desk) addMultiples(of *Windows, count int, scalar func(lane int) *Scalar) {
	byWindow := recodeAll(count, scalar)
	for w := range of {
		addShared(&d.sum, &d.room, &of[w], &byWindow[w])
	}
}

// eachSum calls work for n results, eight at a time, and takes them from d.sum, which starts as the identity.
func eachSum(n int, work func(d *desk, first, count int)) []Point {
	d, sums := desks.Get().(*desk), make([]Point, 0, n)
	defer desks.Put(d)
	for first := 0; first < n; first += lanes {
		count := min(lanes, n-first)
		d.sum = identities
		work(d, first, count)
		for lane := range count {
			sums = append(sums, d.sum.at(lane))
		}
	}
	return sums
}

// CombineEach returns n sums of multiples of the same points.
func CombineEach(points []*Windows, n int, scalar func(sum, point int) *Scalar) []Point {
	return eachSum(n, func(d *desk, first, count int) {
		for i, of := range points {
			d.addMultiples(of, count, func(lane int) *Scalar { return scalar(first+lane, i) })
		}
	})
}

// MultiplyEach returns each of some points times the same scalar.
func MultiplyEach(points []Point, scalar *Scalar) []Point {
	byWindow := recodeAll(lanes, func(int) *Scalar { return scalar })
	return eachSum(len(points), func(d *desk, first, _ int) {
		d.gather(first, len(points), func(i int) *Point { return &points[i] })
		d.tabulate(&d.table)
		for w := windows - 1; w >= 0; w-- {
			double(&d.sum, &d.room, 4)
			addMultiple(&d.sum, &d.room, &d.table, &byWindow[w])
		}
	})
}
