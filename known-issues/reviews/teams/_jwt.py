"""Signs JWTs with Ed25519 (RFC 8032), in plain Python."""

import base64
import hashlib
import json
import os
import time

P, L = 2**255 - 19, 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P
X, Y = (
    15112221349535400772501151409588531511454012693041857206046113283949847762202,
    4 * pow(5, -1, P) % P,
)


def _add(p, q):
    a, b, c, d = (
        (p[1] - p[0]) * (q[1] - q[0]) % P,
        (p[1] + p[0]) * (q[1] + q[0]) % P,
        2 * p[3] * q[3] * D % P,
        2 * p[2] * q[2] % P,
    )
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % P, g * h % P, f * g % P, e * h % P


def _times_base(n):
    total, point = (0, 1, 1, 0), (X, Y, 1, X * Y % P)
    while n:
        total, point, n = _add(total, point) if n & 1 else total, _add(point, point), n >> 1
    x, y = (it * pow(total[2], -1, P) % P for it in total[:2])
    return (y | (x & 1) << 255).to_bytes(32, "little")


def _hash(data):
    return int.from_bytes(hashlib.sha512(data).digest(), "little")


def b64(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


class Key:
    def __init__(self, kid=None):
        self.named, self.prefix = {"kid": kid} if kid else {}, os.urandom(32)
        self.secret = int.from_bytes(os.urandom(32), "little") & (1 << 254) - 8 | 1 << 254
        self.public = _times_base(self.secret)
        self.jwk = {"kty": "OKP", "crv": "Ed25519", "x": b64(self.public), **self.named}

    def sign(self, header=None, **claims):
        if header is None:
            header = {}
        claims = {"iss": "login", "aud": "agents", "exp": int(time.time()) + 3600, **claims}
        parts = (
            {"alg": "EdDSA", **self.named, **header},
            {name: it for name, it in claims.items() if it is not None},
        )
        signed = ".".join(b64(json.dumps(it).encode()) for it in parts).encode()
        r = _hash(self.prefix + signed) % L
        point = _times_base(r)
        return f"{signed.decode()}.{b64(point + ((r + _hash(point + self.public + signed) * self.secret) % L).to_bytes(32, 'little'))}"


def ingress(jwks, more=""):
    return f'[ingress]\ncreate = "on-first-request"\nauth = {{ jwks = "{jwks}/jwks", issuer = "login", audience = "agents", name_claim = "name" }}\n{more}'
