"""An issuer of signed tokens. OpenSSL signs them, so they share no code with what verifies them."""

import base64
import json
import subprocess
import tempfile
import time

ISSUER = "https://id.example"


def encode(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def openssl(*words):
    return subprocess.run(["openssl", *words], check=True, capture_output=True).stdout


class Key:
    def __init__(self, file, algorithm):
        self.file, self.algorithm = file, algorithm
        openssl("genpkey", "-algorithm", {"EdDSA": "ed25519", "RS256": "rsa"}[algorithm], "-out", file)

    def public(self):
        if self.algorithm == "EdDSA":
            return {"kid": self.algorithm, "kty": "OKP", "crv": "Ed25519", "x": encode(openssl("pkey", "-in", self.file, "-pubout", "-outform", "DER")[-32:])}
        modulus = openssl("rsa", "-in", self.file, "-noout", "-modulus").decode().split("=")[1]
        return {"kid": self.algorithm, "kty": "RSA", "e": "AQAB", "n": encode(bytes.fromhex(modulus))}

    def token(self, **claims):
        """A claim that is None is left out."""
        claims = {"iss": ISSUER, "sub": "somebody", "exp": int(time.time()) + 3600} | claims
        parts = [{"alg": self.algorithm, "kid": self.algorithm}, {name: value for name, value in claims.items() if value is not None}]
        signed = ".".join(encode(json.dumps(part).encode()) for part in parts)
        with tempfile.NamedTemporaryFile(buffering=0) as file:
            file.write(signed.encode())
            digest = ["-digest", "sha256"] * (self.algorithm == "RS256")
            return f"{signed}.{encode(openssl('pkeyutl', '-sign', '-rawin', *digest, '-inkey', self.file, '-in', file.name))}"
