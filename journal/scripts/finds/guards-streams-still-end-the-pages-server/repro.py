"""HTTP/2 connections leave 32 requests each unfinished at `page --cert`, which has one core and may take 1 GiB."""
import resource
from fed import *

FIELDS = int(os.environ.get("FIELDS", 400))
CONNECTIONS, CAP, AT = int(os.environ.get("CONNECTIONS", 1000)), int(os.environ.get("GIB", 1)) << 30, ("127.0.0.1", 8443)
HEADERS, SETTINGS, END_STREAM, END_HEADERS, GET, POST = 1, 4, 1, 4, b"\x82", b"\x83"


def frame(kind, flags, stream, body=b""): return len(body).to_bytes(3, "big") + bytes([kind, flags]) + stream.to_bytes(4, "big") + body


def opening(method, path, requests):
    """A post never sends its body. A reader offers no room for its answer."""
    head = method + b"\x87\x04" + bytes([len(path)]) + path + b"\x01\x09localhost" + b"".join(b"\0\4x%03d\1a" % n for n in range(FIELDS))
    return (b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, 0, 0, b"\0\4" + bytes(4)) + frame(SETTINGS, 1, 0)
            + b"".join(frame(HEADERS, END_HEADERS | END_STREAM * (method == GET), 2 * n + 1, head) for n in range(requests)))


def page_is_served():
    try:
        c = http.client.HTTPSConnection(*AT, timeout=20, context=TLS); c.request("GET", "/"); return c.getresponse().status == 200
    except OSError: return False


def trial(binary, method, path, requests):
    server = subprocess.Popen(["prlimit", f"--data={CAP}", binary, "page", "--listen", "%s:%d" % AT, "--cert", "page.crt", "--key", "page.key"], stderr=open("page.log", "w"), env=dict(os.environ, GOMAXPROCS="1"))
    need(wait_for(page_is_served, 20), "the page is not served")
    context, held = ssl._create_unverified_context(), []
    context.set_alpn_protocols(["h2"])
    for _ in range(CONNECTIONS):
        try: held.append(context.wrap_socket(socket.create_connection(AT, 5)))
        except OSError: break
    began, data = time.time(), opening(method, path, requests)
    for c in held:
        try: c.sendall(data)
        except OSError: pass
    wait_for(lambda: server.poll() is not None, 8)
    if server.poll() is None: print(re.search("VmHWM.*", open(f"/proc/{server.pid}/status").read())[0])
    served, status = page_is_served(), server.poll()
    print(f"{path.decode()}: {len(held)} connections sent {len(data)} bytes each. Status {status}, page served: {served}. {open('page.log').readline().strip()}")
    server.kill(); server.wait()
    for c in held: c.close()
    return served


def main(binary, folder, control):
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    town = dict(parent="LV", size=100)
    Fed(binary, folder, {"LV": {}, "A": town, "B": town}).freeze({"rail": dict(district="LV", opens=4, closes=3600)}, last_call=720, top='page = "https://localhost:8443/"')
    sh("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout page.key -out page.crt -days 30 -subj /CN=localhost -addext subjectAltName=DNS:localhost 2>/dev/null")
    global FIELDS
    requests, FIELDS = 32, 0 if control else FIELDS
    kinds = {"unfinished posts to /turns": (POST, b"/turns"), "unread answers": (GET, b"/manifest")}
    if fatal := [kind for kind, request in kinds.items() if not trial(binary, *request, requests)]:
        return f"with 1 GiB, the page's server was ended by {' and by '.join(fatal)} on {CONNECTIONS} connections"


repro(main)
