"""The control prints with 0.11.0."""
from common import *
OLD = __import__("os").environ["OLD"]
def main(binary, folder, control):
    town, wrong = dict(parent="LV", size=40), []
    for name, page in ("own", "https://vote.example.org/"), ("file", "https://vote.example.org/index.html"):
        if Fed.all: Fed.all[-1].finish(); sh("nft flush ruleset; ip addr del 10.0.0.1/32 dev lo"); time.sleep(2)
        f = Vote(OLD, f"{folder}/{name}", {"LV": {}, "A": town, "B": town, "C": town})
        f.freeze({"rail": dict(district="LV", opens=86400, closes=172800, paper_closes=180000)}, last_call=720, overtime=600, top=f'page = "{page}"')
        open("own.html", "w").write(re.sub(r"\{\{if not \.PaperCloses\.IsZero\}\}.*?\{\{end -\}\}", "<p>Post your ballot by {{.PaperCloses}}.</p>", f.run("letters", "template").stdout))
        f.binary = OLD if control else binary
        p = f.do("letters", "print", "A/voters", "--fingerprint", f.fingerprint, "--page", page, "--address", "name", "--out", "out", *["--template", "own.html"] * (name == "own"))
        if p.returncode and name == "file": wrong.append("the very page of the plan is refused")
        if not p.returncode and (m := re.search(r"Post your ballot by [^<]*0001[^<]*", open("out/letters-0001.html").read())): wrong.append(f"the letters say '{m[0]}'")
    return "; ".join(wrong)
repro(main)
