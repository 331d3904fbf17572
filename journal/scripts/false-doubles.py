"""Counts the residents whom a comparison of all rolls would refuse, although no resident is on two of them.

Usage: false-doubles.py REFERENDUM TOWNS RESIDENTS, in an empty directory.
Each town numbers its own residents from 1. Names are drawn from a model in which the
commonest given name has 3% of all residents, and the commonest surname 0.9%.
"""
import itertools, random, string, subprocess, sys

program, towns, size = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
random.seed(1)


def names(count, offset):
    words = ["".join(random.choices(string.ascii_lowercase, k=8)).title() for _ in range(count)]
    weights = list(itertools.accumulate(1 / (rank + offset) for rank in range(count)))
    print(f"the commonest of {count} has {weights[0] / weights[-1]:.1%}")
    return lambda: random.choices(words, cum_weights=weights, k=size)


given, family = names(3000, 5), names(100000, 12)
for town in range(towns):
    with open(f"T{town}.csv", "w") as out:
        out.write("id,name\n" + "".join(f"{i + 1},{a} {b}\n" for i, (a, b) in enumerate(zip(given(), family()))))
    subprocess.run([program, "roll", "import", f"T{town}.csv", "--office", f"T{town}", "--out", f"T{town}"], check=True, capture_output=True)
doubles = 0
for town in range(towns - 1):
    later = [f"T{other}/enrolled.csv" for other in range(town + 1, towns)]
    doubles += subprocess.run([program, "roll", "compare", f"T{town}", *later], capture_output=True, text=True).stdout.count(" too.")
print(f"{doubles} false doubles among {towns} towns of {size}")
