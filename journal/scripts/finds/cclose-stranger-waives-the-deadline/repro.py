"""Somebody without a credential abandons two TLS handshakes before a calm town's deadline. In the control it is one."""
import os, sys
sys.path.insert(0, os.environ["OPEN"] + "/clients/lib")
from voters import *

def hello():
    into, out = ssl.MemoryBIO(), ssl.MemoryBIO()
    try: TLS.wrap_bio(into, out).do_handshake()
    except ssl.SSLWantReadError: return out.read()

def main(binary, folder, control):
    town = dict(parent="LV", size=100, reserve=10)
    f = Fed(binary, folder, {"LV": {}, "A": town, "B": town, "C": town}); f.driver()
    T = int(time.time()) + 55
    f.freeze({"rail": dict(district="LV", opens=-60, more=f"deadline = {stamp(T)}")}, batch=20, last_call=105, overtime=20); f.boot()
    f.cast("A", 0, 24, {"rail": "yes"}, Lodge=True); sleep_until(T - 20); held = []
    for _ in range(1 if control else 2):
        s = socket.create_connection((f.ip["A/0"], PORT)); held.append(s)
        sh(f"nft 'add chain ip t i {{ type filter hook input priority 0; }}; add rule ip t i tcp dport {s.getsockname()[1]} drop'"); s.sendall(hello()); time.sleep(2)
    sleep_until(T + 20)
    if not say(f, "a latecomer, 20 s after the deadline", vote(f, "A-50", "rail=no", "--lodge")).returncode: return "two abandoned handshakes have waived a calm town's deadline"
repro(main)
