"""A made-up company's certificate authority and identity provider."""
import contextlib
import datetime
import ipaddress
import json
import os
import ssl
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import jwt
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, rsa

from rig import CLIENT, spawn, until

ISSUER = f"https://{CLIENT}:8443"
PEM = serialization.Encoding.PEM
Identity = tuple[ec.EllipticCurvePrivateKey, x509.Certificate]


def save(name: str, data: bytes) -> None:
    Path(name + ".new").write_bytes(data)
    os.rename(name + ".new", name)


def moment(seconds: float) -> datetime.datetime:
    return datetime.datetime.utcnow() + datetime.timedelta(seconds=seconds)


def certify(file: str, common_name: str, signer: Identity | None, seconds: float = 3600) -> Identity:
    """Writes FILE.key and FILE.pem, and both in FILE.both. It is good for every address of the rig."""
    key, name = ec.generate_private_key(ec.SECP256R1()), x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, common_name)])
    hosts = [x509.IPAddress(ipaddress.ip_address(f"10.88.0.{n}")) for n in (*range(1, 21), 250)]
    made = (x509.CertificateBuilder(signer[1].subject if signer else name, name, key.public_key(), x509.random_serial_number(), moment(-600), moment(seconds))
            .add_extension(x509.BasicConstraints(not signer, None), True).add_extension(x509.SubjectAlternativeName(hosts), False)
            .sign(signer[0] if signer else key, hashes.SHA256()))
    secret = key.private_bytes(PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    for ending, data in {"key": secret, "pem": made.public_bytes(PEM), "both": secret + made.public_bytes(PEM)}.items():
        save(f"{file}.{ending}", data)
    return key, made


def revoke(signer: Identity, *revoked: Identity) -> None:
    entries = [x509.RevokedCertificateBuilder(each.serial_number, moment(-1)).build() for _, each in revoked]
    made = x509.CertificateRevocationListBuilder(signer[1].subject, moment(-60), moment(3600), [], entries)
    save("revoked.crl", made.sign(signer[0], hashes.SHA256()).public_bytes(PEM))


class Provider:
    """Publishes its keys, and gives whoever posts a token for `billing`, signed with the newest."""

    def __init__(self, authority: Identity, token_seconds: int) -> None:
        self.keys = {name: rsa.generate_private_key(65537, 2048) for name in "abc"}
        self.published, self.token_seconds = ["a"], token_seconds
        self.withholds_keys = False
        self.minted: list[str] = []
        certify("provider", "provider", authority)
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain("provider.both")
        server = ThreadingHTTPServer((CLIENT, 8443), type("Handler", (Endpoints,), {"provider": self}))
        server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        spawn(server.serve_forever)

    def mint(self, key: str = "", seconds: float = 600, signer: Any = None, algorithm: str = "RS256", **claims: object) -> str:
        key = key or self.published[-1]
        claims = {"iss": ISSUER, "aud": "cleave", "sub": "billing", "iat": int(time.time()), "exp": int(time.time() + seconds), **claims}
        signer = None if algorithm == "none" else signer or self.keys[key]
        self.minted.append(jwt.encode({name: value for name, value in claims.items() if value is not None}, signer, algorithm, {"kid": key}))
        return self.minted[-1]


class Endpoints(BaseHTTPRequestHandler):
    provider: Provider

    def log_message(self, format: str, *args: object) -> None:
        pass

    def handle(self) -> None:
        with contextlib.suppress(OSError):
            super().handle()

    def answer(self, body: object) -> None:
        data = json.dumps(body).encode()
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(data)))
        self.end_headers()
        self.wfile.write(data)

    def do_GET(self) -> None:
        until(lambda: not self.provider.withholds_keys, 120)
        as_jwk: Any = jwt.algorithms.RSAAlgorithm.to_jwk
        keys = self.provider.keys
        self.answer({"keys": [json.loads(as_jwk(keys[name].public_key())) | {"kid": name, "key_ops": ["verify"]} for name in self.provider.published]})

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        seconds = self.provider.token_seconds
        self.answer({"access_token": self.provider.mint(seconds=seconds), "token_type": "Bearer", "expires_in": seconds})
