"""init --replace reads its secrets from a full disk. In the control that disk has room."""
from fed import *

def main(binary, folder, control):
    town = dict(parent="LV", size=120)
    f = Fed(binary, folder, {"LV": {}, "A": town, "B": town}); f.freeze({"rail": dict(district="LV", opens=4, closes=600)})
    sh("mkdir stick; mount -t tmpfs -o size=64k none stick; cp A/keys/replica-2.secrets stick")
    if not control: sh("head -c 100000 /dev/zero > stick/photos 2>/dev/null || true")
    failed = []
    for n, secrets in enumerate(["stick/replica-2.secrets"]):
        p = subprocess.run(["bash", "-c", f"{binary} init new{n} --replace --fingerprint {f.fingerprint} --secrets {secrets} --roll A/voters/roll"], capture_output=True, text=True)
        print(secrets, "->", p.returncode, p.stdout + p.stderr)
        if p.returncode: failed.append(p.stderr.strip())
    sh("umount stick")
    if failed: return "no replacement is made: " + "; ".join(failed)

repro(main)
