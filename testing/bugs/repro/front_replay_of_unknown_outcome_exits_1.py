#!/usr/bin/env python3
"""`baton table replay` exits with 1 when it cannot know whether its batch was committed.

Promise: docs/reference/commands.md, the status is 3 if "A change may or may not have been made".
Cause: `run` in cli/src/replay.rs adds its report to the failure's text, and drops its kind.
Right: it exits with 3. The script plays a broker that gives no clear reply, and then refuses the token of the repeat.
"""
import http.server, threading
from harness import *

replies = []


class Broker(http.server.BaseHTTPRequestHandler):
    log_message = lambda *_: None

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        status, code = replies.pop(0) if replies else (401, "unauthenticated")
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps({"code": code, "message": code}).encode())


def main():
    threading.Thread(target=http.server.HTTPServer(("127.0.0.1", 8888), Broker).serve_forever, daemon=True).start()
    replay = lambda: subprocess.run([BINARY, "table", "replay", "t", "--url", "http://127.0.0.1:8888"], capture_output=True, text=True)
    need(replay().returncode == 1, "a refused replay does not exit with 1")
    replies.append((504, "gateway_timeout"))
    done = replay()
    need(not replies, f"the command sent nothing: {done.stderr}")
    promised(done.returncode == 3, f"it exited with {done.returncode}: {done.stderr}")


run(main)
