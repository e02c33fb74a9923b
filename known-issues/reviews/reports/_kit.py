"""What these scripts share, on top of guests/_apps.py."""

import json
import os
import shutil
import subprocess
import sys

sys.path.insert(
    0, os.path.join(os.path.dirname(os.path.dirname(os.path.abspath(__file__))), "guests")
)
from _apps import ENV, build, compare, lib, run  # noqa: F401

WORKSPACE = '[workspace]\nsize = "512MiB"'
ECHO = {
    "go.mod": "module app\ngo 1.26\n",
    "main.go": """package main

import (
	"fmt"
	"net/http"
)

func main() {
	http.ListenAndServe(":8080", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, "hello") }))
}
""",
}


def packages(**versions):
    return json.dumps(
        {
            "type": "module",
            "dependencies": {name.replace("_", "-"): version for name, version in versions.items()},
        }
    )


def verdict(wrong, well):
    lib.broken("; ".join(wrong)) if wrong else lib.held(well)


def scratch(name="files"):
    folder = f"{lib.WORK}/scratch/{lib.NAME}-{name}"
    shutil.rmtree(folder, ignore_errors=True)
    os.makedirs(folder)
    return folder


def node(source, *arguments, timeout=60):
    """Runs a module in Node.js, and returns the JSON of its last line."""
    path = f"{scratch('node')}/main.mjs"
    with open(path, "w") as file:
        file.write(source)
    done = subprocess.run(
        ["node", path, *arguments], capture_output=True, text=True, timeout=timeout
    )
    if done.returncode:
        lib.unsure(f"Node.js failed: {done.stderr[-500:]}")
    return json.loads(done.stdout.splitlines()[-1])


def build_with_requirements(content):
    """Builds and runs a program that imports `six`, with these bytes as its requirements.txt. Ends in a verdict."""
    folder = build(
        {
            "main.py": 'import six\nprint("six", six.__version__)\n',
            "requirements.txt": "six==1.16.0\n",
        }
    )
    with open(f"{folder}/requirements.txt", "wb") as file:
        file.write(content)
    pip = subprocess.run(
        [
            sys.executable,
            "-m",
            "pip",
            "install",
            "--dry-run",
            "--quiet",
            "-r",
            f"{folder}/requirements.txt",
        ],
        capture_output=True,
        text=True,
    )
    if pip.returncode:
        lib.unsure(f"pip refuses the file too: {pip.stderr[-300:]}")
    done = subprocess.run(
        [lib.BIN, "build", folder], env=ENV, capture_output=True, text=True, timeout=170
    )
    said = (done.stdout + done.stderr).strip()
    if not done.returncode:
        verdict(compare(folder, {"six": "1.16.0"}), "the file was read as pip reads it")
    if "Traceback" not in said and "requirements.txt" in said and "utf-8" in said.lower():
        lib.held(f"it is refused, with the cause: {said}")
    lib.broken(f"pip reads the file, and the build ends in: {said.splitlines()[-1]}")


SIGNER = """
import crypto from "node:crypto";
const text = (value) => Buffer.from(JSON.stringify(value)).toString("base64url");
const [keys, tokens] = [[], {}];
// Node.js 20 was seen to hang here, probably in exporting a key that it has just generated, so each goes through PEM.
function generate(kind, options) {
  const pem = { publicKeyEncoding: { type: "spki", format: "pem" }, privateKeyEncoding: { type: "pkcs8", format: "pem" } };
  const pair = crypto.generateKeyPairSync(kind, { ...options, ...pem });
  return { publicKey: crypto.createPublicKey(pair.publicKey), privateKey: crypto.createPrivateKey(pair.privateKey) };
}
const rsa = generate("rsa", { modulusLength: 2048 });
let ec;
do ec = generate("ec", { namedCurve: "P-256" });
while (Buffer.from(ec.publicKey.export({ format: "jwk" }).x, "base64url")[0] !== 0);
function add(kid, pair, respell = () => ({})) {
  const plain = pair.publicKey.export({ format: "jwk" });
  const key = { ...plain, kid, ...respell(plain) };
  const claims = { iss: "https://login.example.com", aud: "agents", sub: "user", exp: Math.floor(Date.now() / 1000) + 900 };
  const signed = Buffer.from(`${text({ alg: pair === rsa ? "RS256" : "ES256", kid })}.${text(claims)}`);
  const signature = crypto.sign("sha256", signed, { key: pair.privateKey, dsaEncoding: "ieee-p1363" });
  if (!crypto.verify("sha256", signed, { key, format: "jwk", dsaEncoding: "ieee-p1363" }, signature)) throw new Error(`Node.js refuses ${kid}`);
  keys.push(key);
  tokens[kid] = `${signed}.${signature.toString("base64url")}`;
}
add("plain", rsa);
CASES
console.log(JSON.stringify({ keys, tokens }));
"""


def try_keys(cases):
    """`cases` calls SIGNER's `add`. Each key is published on loopback, and its token is shown to an anchor. Ends in a verdict."""
    from _apps import server

    made = node(SIGNER.replace("CASES", cases))
    url, _ = server(lambda *_: json.dumps({"keys": made["keys"]}).encode())
    auth = f'auth = {{ jwks = "{url}/jwks", issuer = "https://login.example.com", audience = "agents", name_claim = "sub" }}'
    folder = build(ECHO, f'[ingress]\ncreate = "on-first-request"\n{auth}')
    with lib.Cluster(env={"DRIFTWOOD_JWKS_HOSTS": "127.0.0.1"}) as c:
        c.dw("deploy", folder)
        root = c.js("ticket", "app/user", "--ttl", "1h")["url"].split("?")[0]
        seen = {name: lib.get(f"{root}?ticket={token}") for name, token in made["tokens"].items()}
    if seen.pop("plain") != "hello":
        lib.unsure("an ordinary key does not work either")
    verdict(
        [f"{name}: {answer}" for name, answer in seen.items() if answer != "hello"],
        "every token opened the program",
    )
