"""`vote` and `page --check` behind a proxy of this script, whose password has an @ and a #. The name server is this script's too.
The control's password has neither."""
import os, sys
sys.path.insert(0, os.environ["OPEN"] + "/clients/lib")
from voters import *

def proxy(logins, tunnels):
    def one(c):
        head = b""
        while b"\r\n\r\n" not in head and (more := c.recv(4096)): head += more
        login = re.search(rb"Basic (\S+)", head)
        if not login or base64.b64decode(login[1]).decode() not in logins: c.sendall(b"HTTP/1.1 407 No\r\n\r\n"); return c.close()
        host, port = head.split()[1].decode().split(":"); tunnels.append(f"{host}:{port}")
        far = socket.create_connection((host, int(port))); c.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
        try:
            while data := (near := select.select([c, far], [], [])[0][0]).recv(65536): (far if near is c else c).sendall(data)
        except OSError: pass
        c.close(); far.close()
    s = socket.create_server((HUB, 3128))
    while True: spawn(one, s.accept()[0])

def names(asked):
    s = socket.socket(type=socket.SOCK_DGRAM); s.bind((HUB, 53))
    while True:
        q, who = s.recvfrom(512); asked.append(q[13:13 + q[12]].decode()); s.sendto(q[:2] + b"\x81\x83" + q[4:], who)

def main(binary, folder, control):
    town = dict(parent="LV", size=50)
    f = Fed(binary, folder, {"LV": {}, "A": town, "B": town, "C": town}); certify(f)
    open("resolv.conf", "w").write(f"nameserver {HUB}\n"); sh("mount --bind resolv.conf /etc/resolv.conf")
    f.freeze({"rail": dict(district="LV", opens=2, closes=900)}, last_call=300, top=f'page = "{PAGE}"'); f.boot(); serve_page(f)
    logins = ["anna:Pssw0rdOfAnna1", "bert:Winter2031"] if control else ["anna:P@ssw0rdOfAnna#1", "TOWN\\bert:Winter2031"]
    tunnels, asked, wrong = [], [], []; spawn(proxy, logins, tunnels); spawn(names, asked); sleep_until(f.t0 + 3)
    for i, login in enumerate(logins):
        via = dict(HTTPS_PROXY=f"http://{login}@{HUB}:3128", https_proxy="", NO_PROXY="", no_proxy=""); tunnels.clear(); asked.clear()
        voted = say(f, "vote as " + login, vote(f, f"A-{i}", "rail=yes", "--lodge", **via))
        need(voted.returncode == 4 and tunnels, "she did not vote through the proxy")
        print("  tunnels:", sorted(set(tunnels)), " names looked up:", sorted(set(asked)))
        if any("ssw0rdofanna" in name.lower() for name in asked): wrong.append("`vote` sends the password to the name server")
        if f"{HUB}:8443" not in tunnels: wrong.append(f"`vote` as {login.split(':')[0]} never reaches the waiting room")
        checked = say(f, "page --check", command(f, "page", "--check", PAGE, **via))
        if "ssw0rdofanna" in checked.said.lower(): wrong.append("`page --check` prints the password")
        elif checked.returncode: wrong.append(f"`page --check` as {login.split(':')[0]} fails")
    return "; ".join(wrong)
repro(main)
