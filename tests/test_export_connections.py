"""The export shares a database with other programs, and protects its connections as it is told."""

import contextlib
import os
import pwd
import shutil
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import pytest
import trustme

from devnet import PATIENCE, TALLYRUN, Devnet, eventually
from outside import ports
from pooler import POOL, pooler_of
from readers import Postgres, ask

OWN_SESSIONS = (
    "FROM pg_stat_ssl JOIN pg_stat_activity USING (pid) WHERE datname = current_database() \
    AND application_name = 'tallyrun export'"
)


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with Devnet(tmp_path_factory.mktemp("network"), "--accounts", "300") as network:
        yield network


@pytest.fixture(scope="module")
def server_files():
    """A folder of the user that PostgreSQL runs as, with a certificate from `authority.pem`."""
    with tempfile.TemporaryDirectory() as name:
        folder, authority = Path(name), trustme.CA()
        authority.cert_pem.write_to_path(folder / "authority.pem")
        trustme.CA().cert_pem.write_to_path(folder / "stranger.pem")
        own = authority.issue_cert("localhost").private_key_and_cert_chain_pem
        own.write_to_path(folder / "server.pem")
        (folder / "server.pem").chmod(0o600)
        for path in [folder, folder / "server.pem"] if os.geteuid() == 0 else []:
            shutil.chown(path, "postgres")
        yield folder


@pytest.fixture(scope="module")
def postgres(server_files):
    own = server_files / "server.pem"
    settings = ["ssl=on", f"ssl_cert_file={own}", f"ssl_key_file={own}"]
    settings.append("ssl_max_protocol_version=TLSv1.2")
    with contextlib.closing(Postgres(*settings)) as postgres:
        yield postgres


@pytest.fixture
def books(postgres):
    return postgres.create()


@pytest.fixture
def pooled(books):
    with pooler_of(books) as pooler:
        yield pooler.url


def export(network, database, *words, **variables):
    environment = {name: it for name, it in os.environ.items() if not name.startswith("PG")}
    environment |= {name: str(it) for name, it in variables.items()}
    environment["XDG_STATE_HOME"] = str(network.folder / "state")
    command = [TALLYRUN, "export", "--network", network.folder, "--postgres", database, *words]
    return subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True)


def export_once(network, database, *words, **variables):
    """The exit status, and the errors."""
    with export(network, database, "--once", *words, **variables) as exporter:
        try:
            errors = exporter.communicate(timeout=PATIENCE)[1]
        finally:
            exporter.kill()
    return exporter.returncode, errors


def every_session(pooled):
    """What each session of the pool has set or prepared. Each is held until all are taken."""
    wait = f"""DO $$ BEGIN
        WHILE (SELECT last_value FROM arrivals) % {POOL} <> 0 LOOP PERFORM pg_sleep(0.01); END LOOP;
        END $$"""
    left = """SELECT concat_ws(' ', 'left:',
        (SELECT string_agg(name, ' ') FROM pg_settings
         WHERE source = 'session' AND setting <> reset_val AND name <> 'application_name'),
        (SELECT string_agg(statement, ' ') FROM pg_prepared_statements))"""
    ask(pooled, "CREATE SEQUENCE IF NOT EXISTS arrivals")
    script = f"SELECT nextval('arrivals'); {wait}; {left}"
    with ThreadPoolExecutor(POOL) as threads:
        return {it.splitlines()[-1] for it in threads.map(ask, [pooled] * POOL, [script] * POOL)}


@pytest.mark.parametrize("part", [[], ["--member", "0"]], ids=["whole", "part"])
def test_the_export_leaves_nothing_in_the_sessions_of_a_pool(network, pooled, part):
    for _ in range(3):
        status, errors = export_once(network, pooled, *part)
        assert every_session(pooled) == {"left:"}
        assert status == 0, errors
    assert int(ask(pooled, "SELECT height FROM progress")) > 0


def test_the_export_does_not_inherit_rules_that_are_meant_for_queries(network, books):
    assert export_once(network, books)[0] == 0
    check = """CREATE FUNCTION check_rules() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        ASSERT current_setting('transaction_isolation') = 'read committed', 'isolation';
        ASSERT current_setting('statement_timeout') = '0', 'timeout';
        RETURN NULL; END $$"""
    ask(
        books,
        f"{check}; CREATE TRIGGER rules AFTER UPDATE ON shards EXECUTE FUNCTION check_rules()",
    )
    for rule in ["default_transaction_isolation = 'serializable'", "statement_timeout = '1min'"]:
        ask(books, f"ALTER DATABASE {urlsplit(books).path[1:]} SET {rule}")
    status, errors = export_once(network, books)
    assert status == 0, errors


@pytest.mark.parametrize(
    ("variables", "option", "has_tls"),
    [
        ({"PGSSLMODE": "require"}, "", True),
        ({"PGSSLMODE": "verify-ca"}, "", True),
        ({"PGSSLMODE": "verify-full"}, "?sslmode=prefer", True),
        ({"PGREQUIRESSL": "1"}, "", True),
        ({"PGSSLMODE": "disable"}, "?sslmode=require", True),
        ({"PGSSLMODE": "require"}, "?sslmode=disable", False),
        ({}, "", False),
        ({}, "?sslmode=verify-full", True),
        ({}, "?sslmode=prefer", True),
    ],
)
def test_every_connection_has_tls_if_the_environment_demands_it(
    network, books, server_files, variables, option, has_tls
):
    trusted = server_files / "authority.pem"
    with export(network, books + option, SSL_CERT_FILE=trusted, **variables) as exporter:
        try:
            eventually(lambda: ask(books, f"SELECT count(*) {OWN_SESSIONS}") == "17")
            assert ask(books, f"SELECT DISTINCT ssl {OWN_SESSIONS}") == ("t" if has_tls else "f")
        finally:
            exporter.kill()


def test_the_authority_that_is_named_is_the_only_one(network, books, server_files):
    true, false = server_files / "authority.pem", server_files / "stranger.pem"
    url = f"{books}?sslmode=require"
    status, errors = export_once(network, url, SSL_CERT_FILE=true, PGSSLROOTCERT=false)
    assert status == 1 and "certificate" in errors
    assert export_once(network, url, SSL_CERT_FILE=false, PGSSLROOTCERT=true)[0] == 0
    assert export_once(network, f"{url}&sslrootcert={true}", PGSSLROOTCERT=false)[0] == 0
    assert export_once(network, f"{books}?sslmode=prefer&sslrootcert={false}")[0] == 0


def test_the_password_is_found_where_psql_finds_it(network, books, tmp_path):
    password, file = urlsplit(books).password, tmp_path / "passwords"
    url = books.replace(f":{password}@", "@")
    file.write_text(f"elsewhere:*:*:*:wrong\n*:*:*:*:{password}\n")
    file.chmod(0o644)
    assert export_once(network, url, PGPASSFILE=file)[0] == 1
    file.chmod(0o600)
    assert export_once(network, url, PGPASSFILE=file)[0] == 0
    assert export_once(network, url, PGPASSWORD=password)[0] == 0


@pytest.mark.parametrize("comment", ["", "# Bücher"], ids=["plain", "latin-1"])
def test_a_password_file_serves_the_systems_user_in_any_encoding(network, books, tmp_path, comment):
    server, user = urlsplit(books), pwd.getpwuid(os.geteuid()).pw_name
    if not ask(books, f"SELECT true FROM pg_roles WHERE rolname = '{user}'"):
        ask(books, f"""CREATE USER "{user}" SUPERUSER PASSWORD '{server.password}'""")
    file = tmp_path / "passwords"
    file.write_text(f"{comment}\r\n*:*:*:{user}:{server.password}\r\n", "latin-1")
    file.chmod(0o600)
    url = f"postgresql://{server.hostname}:{server.port}{server.path}"
    status, errors = export_once(network, url, PGPASSFILE=file, USER=user if comment else "")
    assert status == 0, errors


@pytest.mark.parametrize(
    ("name", "value", "option"),
    [
        ("PGSSLMODE", "requird", ""),
        ("PGSERVICE", "books", ""),
        ("PGSERVICE", "books", "?sslmode=disable"),
        ("PGSSLCERT", "own.pem", ""),
        ("PGSSLCERTMODE", "require", ""),
        ("PGSSLNEGOTIATION", "direct", ""),
        ("PGSSLMAXPROTOCOLVERSION", "TLSv1.1", ""),
        ("PGMINPROTOCOLVERSION", "3.2", ""),
        ("PGCONNECT_TIMEOUT", "soon", ""),
        ("PGGSSENCMODE", "require", ""),
        ("PGREQUIREAUTH", "scram-sha-256", ""),
        ("PGSSLCRL", "revoked.pem", "?sslmode=require"),
        ("PGSSLROOTCERT", "missing.pem", "?sslmode=require"),
        ("PGSSLROOTCERT", "missing.pem", "?sslmode=prefer"),
    ],
)
def test_a_demand_that_cannot_be_met_is_refused_by_name(network, books, name, value, option):
    status, errors = export_once(network, books + option, **{name: value})
    assert status == 1 and name in errors
    assert ask(books, "SELECT to_regclass('progress') IS NULL") == "t"


def test_channel_binding_that_is_demanded_is_not_passed_over(network, books, server_files):
    status, errors = export_once(network, f"{books}?sslmode=disable", PGCHANNELBINDING="require")
    assert status == 1 and "channel binding" in errors
    url = f"{books}?channel_binding=require"
    status, errors = export_once(network, url)
    assert status == 1 and "certificate" in errors
    assert export_once(network, url, PGSSLROOTCERT=server_files / "authority.pem")[0] == 0


def test_the_export_goes_where_the_variables_send_psql(network, books):
    ask(books, "CREATE SCHEMA ledger")
    server = urlsplit(books)
    variables = {
        "PGHOST": server.hostname,
        "PGPORT": server.port,
        "PGUSER": server.username,
        "PGPASSWORD": server.password,
        "PGDATABASE": server.path[1:],
        "PGOPTIONS": "-csearch_path=ledger",
    }
    status, errors = export_once(network, "postgresql://", **variables)
    assert status == 0, errors
    assert ask(books, "SELECT schemaname FROM pg_tables WHERE tablename = 'progress'") == "ledger"


def test_only_the_wanted_kind_of_server_will_do(network, books):
    for kind in "standby", "read-only":
        status, errors = export_once(network, books, PGTARGETSESSIONATTRS=kind)
        assert status == 1 and "target_session_attrs" in errors
    for kind in "primary", "prefer-standby":
        assert export_once(network, f"{books}?target_session_attrs={kind}")[0] == 0


def test_an_at_sign_in_an_option_does_not_begin_the_host(network, books, server_files):
    server = urlsplit(books)
    place = f"{server.hostname}:{server.port}"
    login = f"user={server.username}&password={server.password}"
    url = f"postgresql://{place}{server.path}?sslmode=require&{login}&application_name=a@{place}"
    assert "certificate" in export_once(network, url)[1]
    assert export_once(network, url, PGSSLROOTCERT=server_files / "authority.pem")[0] == 0


def test_no_older_version_of_tls_is_used_than_was_asked_for(network, books, server_files):
    url = f"{books}?sslmode=require&sslrootcert={server_files}/authority.pem"
    status, errors = export_once(network, url, PGSSLMINPROTOCOLVERSION="TLSv1.3")
    assert status == 1 and "TLS" in errors
    assert export_once(network, url, PGSSLMINPROTOCOLVERSION="tlsv1.2")[0] == 0


def test_the_users_own_authority_takes_the_place_of_the_systems(
    network, books, server_files, tmp_path
):
    (folder := tmp_path / ".postgresql").mkdir()
    url = f"{books}?sslmode=verify-full"
    variables = {"HOME": tmp_path, "SSL_CERT_FILE": server_files / "authority.pem"}
    shutil.copy(server_files / "stranger.pem", folder / "root.crt")
    assert "certificate" in export_once(network, url, **variables)[1]
    shutil.copy(server_files / "authority.pem", folder / "root.crt")
    assert export_once(network, url, **variables)[0] == 0
    (folder / "root.crl").touch()
    for mode in "verify-full", "prefer":
        assert "root.crl" in export_once(network, f"{books}?sslmode={mode}", **variables)[1]


def test_each_host_gets_its_own_fallback_and_password(network, books, tmp_path):
    """No certificate is trusted here, so `prefer` must fall back to the clear."""
    server, file = urlsplit(books), tmp_path / "passwords"
    with ports.claim(1, least=30_000) as closed:
        file.write_text(f"*:{closed}:*:*:wrong\n*:*:*:*:{server.password}\n")
        file.chmod(0o600)
        up, down = f"localhost:{server.port}", f"localhost:{closed}"
        for hosts in f"{up},{down}", f"{down},{up}":
            url = f"postgresql://{server.username}@{hosts}{server.path}?sslmode=prefer"
            status, errors = export_once(network, url, PGPASSFILE=file)
            assert status == 0, errors


def test_a_self_signed_certificate_may_be_its_own_authority(network, server_files):
    own, key = server_files / "self.pem", server_files / "self.key"
    request = "openssl req -x509 -nodes -subj /CN=localhost -addext subjectAltName=DNS:localhost"
    subprocess.run([*request.split(), "-out", own, "-keyout", key], check=True)
    shutil.chown(key, server_files.stat().st_uid)
    settings = "ssl=on", f"ssl_cert_file={own}", f"ssl_key_file={key}"
    # The module's other server has the usual port.
    with ports.claim(1, least=30_000) as port, pytest.MonkeyPatch.context() as patch:
        patch.setenv("PGPORT", str(port))
        with contextlib.closing(Postgres(*settings)) as postgres:
            url = f"{postgres.create()}?sslmode=verify-full&sslrootcert={own}"
            assert ask(url, "SELECT 1") == "1"
            status, errors = export_once(network, url)
    assert status == 0, errors
