package lookup

// Supported is false in a browser, which plays no simulated voters. The library beneath
// this package would bring math/big into the page's client. Nothing here may be called.
const Supported = false

const absent = "package lookup is not for browsers"

type (
	Point struct{}
	Fixed struct{}
	Basis struct{}
)

func Identity() Point                       { panic(absent) }
func FromMontgomery([32]byte) (Point, bool) { panic(absent) }
func FromRistretto([32]byte) Point          { panic(absent) }
func Montgomery([]Point) [][32]byte         { panic(absent) }
func NewFixed(Point) Fixed                  { panic(absent) }
func NewBasis([]Point) Basis                { panic(absent) }
func (*Point) AddMultiple(Fixed, *[32]byte) { panic(absent) }
func (*Point) Ristretto() [32]byte          { panic(absent) }
func (Basis) Combine([][32]byte) Point      { panic(absent) }
