"""One HTTP request on a connection of its own."""

import http.client
import json
import socket

from .cluster import HTTP

admin_token = None  # If the cluster asks for tokens, a request to Baton that brings none of its own gets this. etcd would refuse it.


def listens(host, port):
    with socket.socket() as probe:
        probe.settimeout(2)
        return probe.connect_ex((host, port)) == 0


def call(host, path, body=None, timeout=40, port=HTTP, method=None, headers=None, reply_headers=None):
    """The status and the reply. The status is 0 if no whole reply came. The reply's headers are put in `reply_headers`, in lower case."""
    login = {"Authorization": f"Bearer {admin_token}"} if admin_token and port == HTTP else {}
    connection = http.client.HTTPConnection(host, port, timeout=timeout)
    try:
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body).encode()
        connection.request(method or ("GET" if body is None else "POST"), path, body, login | (headers or {}))
        response = connection.getresponse()
        content = response.read()
    except (OSError, http.client.HTTPException) as error:
        return 0, {"code": "no_reply", "message": repr(error)}
    finally:
        connection.close()
    if reply_headers is not None:
        reply_headers.update((name.lower(), value) for name, value in response.getheaders())
    try:
        return response.status, json.loads(content)
    except ValueError:
        return response.status, {"code": "not_json", "message": content.decode(errors="replace")}
