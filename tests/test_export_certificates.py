"""With `sslrootcert`, the export takes the certificates that `psql` takes, and no others."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from devnet import Devnet, eventually
from readers import Postgres, ask
from test_export_connections import export_once

AUTHORITY, PLAIN = "basicConstraints=critical,CA:true", "basicConstraints=CA:false"
SERVER = f"{PLAIN}\nsubjectAltName=DNS:localhost"
ODD_ROOTS = {
    "ancient": "",
    "signer": "keyUsage=keyCertSign",
    "mute": f"{AUTHORITY}\nkeyUsage=digitalSignature",
    "postal": f"{AUTHORITY}\nextendedKeyUsage=emailProtection",
    "netscape": "nsCertType=sslCA",
    "gated": f"{AUTHORITY}\nextendedKeyUsage=msSGC",
    "roomy": f"{AUTHORITY},pathlen:300",
    "numbered": AUTHORITY,
    "short": f"{AUTHORITY},pathlen:0",
    "fenced": f"{AUTHORITY}\nnameConstraints=permitted;DNS:bank.example",
    "wide": AUTHORITY,
    "edwards": AUTHORITY,
}
USUAL_KEY = "ec -pkeyopt ec_paramgen_curve:P-256"
KEYS = {"root": "rsa:2048", "wide": "ec -pkeyopt ec_paramgen_curve:P-521", "edwards": "ed448"}
SIGNING = {
    "numbered": f"-set_serial 0x{'7f' * 30}",
    "salted": "-sigopt rsa_padding_mode:pss -sigopt rsa_pss_saltlen:max",
    "hashed": "-sha512",
}
# Authorities with a signature that `ring` cannot check, each with its root.
ODD_LINKS = {"salted": "root", "hashed": "twin", "under-wide": "wide", "under-edwards": "edwards"}
# With any of these, a server's certificate is of an older kind.
OLDER = {"v1": "", "common": PLAIN, "issuing": f"{AUTHORITY}\nsubjectAltName=DNS:localhost"}
BAD_ISSUERS = ["twin", "lapsed", "lay", "leaf", "stale", "mute", "postal", "under-short"]
# Each with its common name, issuer, extensions and days. One without extensions is of version 1.
CERTIFICATES = {
    "root": ("root", "root", AUTHORITY, 9),
    "twin": ("root", "twin", AUTHORITY, 9),
    "middle": ("middle", "root", AUTHORITY, 9),
    "self": ("any", "self", f"{AUTHORITY}\nsubjectAltName=DNS:localhost", 9),
    "manual": ("localhost", "manual", AUTHORITY, 9),
    "expired": ("localhost", "expired", AUTHORITY, -1),
    "misnamed": ("localhost", "misnamed", f"{AUTHORITY}\nsubjectAltName=DNS:other", 9),
    "sound": ("localhost", "root", SERVER, 9),
    "by-middle": ("localhost", "middle", SERVER, 9),
    "lapsed": ("lapsed", "lapsed", AUTHORITY, -1),
    "by-lapsed": ("localhost", "lapsed", SERVER, 9),
    "lay": ("lay", "lay", PLAIN, 9),
    "by-lay": ("localhost", "lay", SERVER, 9),
    "other": ("other", "root", "", 9),
    "forged": ("localhost", "twin", SERVER, 9),
    "leaf": ("leaf", "root", PLAIN, 9),
    "by-leaf": ("localhost", "leaf", SERVER, 9),
    "by-other": ("localhost", "other", "", 9),
    "elsewhere": ("localhost", "root", f"{PLAIN}\nsubjectAltName=DNS:other", 9),
    "ended": ("localhost", "root", SERVER, -1),
    "plain": ("localhost", "root", PLAIN, 9),
    "old": ("localhost", "root", "", 9),
    "far": ("localhost", "middle", "", 9),
    "pinned": ("localhost", "pinned", SERVER, 9),
    "stale": ("stale", "root", AUTHORITY, -1),
    "by-stale": ("localhost", "stale", SERVER, 9),
    "strict": ("strict", "root", f"{AUTHORITY}\ninhibitAnyPolicy=critical,0", 9),
    "by-strict": ("localhost", "strict", SERVER, 9),
    "lower": ("lower", "middle", AUTHORITY, 9),
    "by-lower": ("localhost", "lower", SERVER, 9),
    "rekeyed": ("root", "root", f"{AUTHORITY}\nauthorityKeyIdentifier=keyid:always", 9),
    "by-rekeyed": ("localhost", "rekeyed", SERVER, 9),
    **{name: (name, name, extensions, 9) for name, extensions in ODD_ROOTS.items()},
    **{f"by-{name}": ("localhost", name, SERVER, 9) for name in ODD_ROOTS},
    **{name: (name, root, AUTHORITY, 9) for name, root in ODD_LINKS.items()},
    **{f"by-{name}": ("localhost", name, SERVER, 9) for name in ODD_LINKS},
    "under-short": ("under-short", "short", AUTHORITY, 9),
    **{f"v1-by-{name}": ("localhost", name, "", 9) for name in BAD_ISSUERS},
    **{f"{kind}-ended": ("localhost", "root", text, -1) for kind, text in OLDER.items()},
    "issuing": ("any", "root", OLDER["issuing"], 9),
    "issuing-fenced": ("any", "fenced", OLDER["issuing"], 9),
    "for-clients": ("localhost", "root", "extendedKeyUsage=clientAuth", 9),
    "for-signing": ("localhost", "root", "keyUsage=keyCertSign", 9),
    "for-netscape": ("localhost", "root", "nsCertType=client", 9),
    "demanding": ("localhost", "root", "1.2.3.4=critical,DER:05:00", 9),
    "addressed": ("localhost", "root", "subjectAltName=IP:192.0.2.1", 9),
    "relic": ("localhost", "relic", "", 9),
    "double": ("localhost", "double", AUTHORITY, 9),
}
TAKEN = [("sound", "root"), ("by-middle", "root")]
REFUSED = [("self", "manual"), ("expired", "expired"), ("misnamed", "misnamed")]
REFUSED += [(it, "root") for it in ("manual", "other", "forged", "by-leaf", "by-other")]
REFUSED += [("elsewhere", "root"), ("ended", "root")]


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    options = "--accounts", "300", "--validators", "1", "--no-settler"
    with Devnet(tmp_path_factory.mktemp("network"), *options) as network:
        yield network


@pytest.fixture(scope="module")
def folder():
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        for own, (subject, issuer, extensions, days) in CERTIFICATES.items():
            (folder / "extensions").write_text(extensions)
            kind = KEYS.get(own, USUAL_KEY)
            by = f"-key {own}.key" if issuer == own else f"-CA {issuer}.pem -CAkey {issuer}.key"
            by += " -extfile extensions" if extensions else ""
            by += f" {SIGNING.get(own, '')}"
            script = f"""
                openssl req -new -nodes -newkey {kind} -keyout {own}.key -subj /CN={subject} >csr
                openssl x509 -req -in csr -days {days} {by} -out {own}.pem
                cat {own}.key {own}.pem {issuer}.pem >{own}.chain; chmod 600 {own}.chain"""
            subprocess.run(["sh", "-ec", script], cwd=folder, check=True)
        for path in [folder, *folder.iterdir()] if os.geteuid() == 0 else []:
            shutil.chown(path, "postgres")
        yield folder


@pytest.fixture(scope="module")
def verdicts(network, folder):
    """Whether `psql` and the export take a server's certificate, with these in their file."""
    files = [f"ssl_{it}_file={folder}/root.chain" for it in ("cert", "key")]
    with contextlib.closing(Postgres("ssl=on", *files)) as postgres:
        books = postgres.create()

        def judge(own: str, authorities: str, options: str = "", says: str = ""):
            bundle = "".join((folder / f"{it}.pem").read_text() for it in authorities.split())
            (folder / "bundle").write_text(bundle)
            plain, chain = f"{books}?sslmode=disable", f"{folder}/{own}.chain"
            for it in "cert", "key":
                ask(plain, f"ALTER SYSTEM SET ssl_{it}_file = '{chain}'")
            ask(plain, "SELECT pg_reload_conf()")
            eventually(lambda: ask(plain, "SHOW ssl_cert_file") == chain)
            url = f"{books}?sslmode=verify-full&sslrootcert={folder}/bundle{options}"
            status, errors = export_once(network, url)
            assert status == 0 or "certificate" in errors, errors
            assert says in errors
            return subprocess.call(["psql", url, "-Xqc", ""]) == 0, status == 0

        yield judge


def test_it_judges_a_certificate_as_psql_does(verdicts):
    for case in TAKEN + REFUSED:
        assert verdicts(*case) == (case in TAKEN,) * 2, case


@pytest.mark.parametrize(
    ("own", "authorities"),
    [
        ("sound", "lapsed root"),
        ("pinned", "pinned"),
        ("by-lower", "middle root"),
        ("by-strict", "strict root"),
        ("by-ancient", "ancient"),
        *((f"by-{it}", it) for it in ("signer", "netscape", "gated", "roomy", "numbered")),
        *((f"by-{link}", f"{link} {root}") for link, root in ODD_LINKS.items()),
    ],
)
def test_it_takes_the_named_authorities_that_psql_takes(verdicts, own, authorities):
    assert verdicts(own, authorities) == (True, True)


@pytest.mark.parametrize(
    ("own", "authorities"),
    [
        ("by-lapsed", "lapsed"),
        ("by-lapsed", "lapsed root"),
        ("by-lay", "lay"),
        ("by-middle", "middle"),
        ("by-middle", "middle twin"),
        ("by-stale", "stale root"),
        ("by-leaf", "leaf root"),
        ("by-rekeyed", "rekeyed"),
        ("by-mute", "mute"),
        ("by-postal", "postal"),
    ],
)
def test_it_judges_the_named_authority_as_psql_does(verdicts, own, authorities):
    assert verdicts(own, authorities) == (False, False)


def test_it_says_that_the_authority_has_expired(verdicts):
    assert verdicts("by-lapsed", "lapsed", says="`CN=lapsed` has expired") == (False, False)


@pytest.mark.parametrize("version", ["TLSv1.2", "TLSv1.3"])
@pytest.mark.parametrize("own", ["manual", "relic", "plain", "old", "far", "issuing", "addressed"])
def test_it_takes_the_older_kinds_of_certificate_that_psql_takes(verdicts, own, version):
    authority = own if own in ("manual", "relic") else "root"
    assert verdicts(own, authority, f"&ssl_max_protocol_version={version}") == (True, True)


@pytest.mark.parametrize(
    ("own", "authorities"),
    [
        *((f"v1-by-{it}", "root lapsed lay mute postal short") for it in BAD_ISSUERS),
        *((f"{kind}-ended", "root") for kind in OLDER),
        *((it, "root") for it in ("for-clients", "for-signing", "for-netscape", "demanding")),
        ("issuing-fenced", "fenced"),
        ("double", "manual"),
        ("old", "old"),
        ("far", "middle"),
    ],
)
def test_an_older_kind_is_refused_for_all_that_psql_refuses_it_for(verdicts, own, authorities):
    assert verdicts(own, authorities) == (False, False)
