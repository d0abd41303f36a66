"""Holds a live validator to the OpenAPI document that it serves."""

import json
import re
import subprocess
import sys
import time
import urllib.error
import urllib.request
from dataclasses import replace

import jsonschema_rs
import pytest
import schemathesis

import tallyrun as t
from devnet import ROOT, eventually


def test_schemathesis_finds_no_server_error_and_no_departure(network, tmp_path):
    config = ["--config-file", ROOT / "tests/schemathesis.toml"]
    run = ["run", f"{network.urls[0]}/openapi.json", "--checks", "all"]
    subprocess.run(
        [sys.executable, "-m", "schemathesis.cli", *config, *run], cwd=tmp_path, check=True
    )


def test_the_document_has_every_route(network):
    routes = re.findall(r'\.route\("([^"]+)"', (ROOT / "crates/node/src/api/mod.rs").read_text())
    assert {*network.get(0, "/openapi.json")["paths"], "/openapi.json"} == set(routes)


def test_every_example_fits_its_schema(network):
    components = network.get(0, "/openapi.json")["components"]
    assert components["schemas"]["Envelope"]["examples"]
    for name, schema in components["schemas"].items():
        named = {"$ref": f"#/components/schemas/{name}", "components": components}
        for example in schema.get("examples", []):
            jsonschema_rs.validate(named, example)


def test_an_envelope_survives_a_reader_that_keeps_numbers_as_doubles(network):
    def like_javascript(path: str):
        return json.loads(network.text(0, path), parse_int=lambda digits: int(float(digits)))

    def post(body: bytes, content_type: str):
        url, headers = f"{network.urls[0]}/v1/envelopes", {"Content-Type": content_type}
        with urllib.request.urlopen(urllib.request.Request(url, body, headers)) as answer:
            return json.load(answer)["certified"]

    large, expiry = 2**63 + 1, int(time.time() * 1e3) + 60_000
    entries = [t.Entry("", False, t.Transfer(0, large, large, large))]
    keys = [t.SecretKey.development(0)]
    envelope = t.Envelope.sign(network.genesis.network, expiry, large, entries, keys)
    proof = post(bytes(envelope), "application/octet-stream")["proof"]
    height = [*proof["links"], proof["certificate"]["checkpoint"]][0]["height"]
    [read] = like_javascript(f"/v1/blocks?height={height}&limit=1")[0]["envelopes"]
    again = post(json.dumps(read).encode(), "application/json")
    assert again["result"]["envelope"] == envelope.id.hex()


def test_every_kind_of_transaction_fits_the_document_and_is_read_by_a_validator(network):
    """The vectors' proofs of possession are for their own network, so none of this can settle."""
    components = network.get(0, "/openapi.json")["components"]
    schema = {"$ref": "#/components/schemas/Envelope", "components": components}
    vectors = json.loads((ROOT / "crates/protocol/tests/vectors.json").read_text())
    url, headers = f"{network.urls[0]}/v1/envelopes", {"Content-Type": "application/json"}
    assert '"proof"' in json.dumps(vectors["envelopes"])
    for vector in vectors["envelopes"]:
        jsonschema_rs.validate(schema, vector["json"])
        request = urllib.request.Request(url, json.dumps(vector["json"]).encode(), headers)
        with pytest.raises(urllib.error.HTTPError) as refusal:
            urllib.request.urlopen(request)
        assert json.load(refusal.value)["code"] == "wrong_network"


def test_answers_that_fuzzing_cannot_reach_match_the_document(network):
    api = schemathesis.openapi.from_url(f"{network.urls[0]}/openapi.json")
    vectors = json.loads((ROOT / "crates/protocol/tests/vectors.json").read_text())

    def ask(method: str, path: str, **parts):
        return api[path][method].Case(**parts).call_and_validate().json()

    # The vector has a transaction of every kind, but its proofs of possession are for its network.
    vector = vectors["envelopes"][1]
    content = vector["json"]["content"]
    parsed = t.Envelope.parse(bytes.fromhex(vector["bytes"])).content.entries
    pairs = zip(parsed, content["entries"], strict=True)
    pairs = [(entry, text) for entry, text in pairs if '"proof"' not in json.dumps(text)]
    new = t.SecretKey.generate().prove(network.genesis.network, t.ForRecovery(0))
    naming = {"party": 0, "key": {"key": new.key.hex(), "proof": new.proof.hex()}}
    entry, text = pairs[0]
    entry = replace(entry, transaction=t.SetRecoveryKey(0, new))
    pairs.append((entry, text | {"transaction": {"set_recovery_key": naming}}))
    entries, content["entries"] = map(list, zip(*pairs, strict=True))

    keys, now = [t.SecretKey.development(party) for party in (0, 100)], int(time.time() * 1e3)
    envelope = t.Envelope.sign(network.genesis.network, now + 60_000, 1, entries, keys)
    content |= {"network": network.genesis.network.hex(), "expiry": now + 60_000, "nonce": "1"}
    body = {"content": content, "signatures": [it.hex() for it in envelope.signatures]}
    submit = {"body": body, "media_type": "application/json"}

    assert ask("POST", "/v1/envelopes", query={"wait": "none"}, **submit)
    proof = ask("POST", "/v1/envelopes", **submit)["certified"]["proof"]
    height = [*proof["links"], proof["certificate"]["checkpoint"]][0]["height"]
    assert ask("GET", "/v1/blocks", query={"height": height})[0]["envelopes"] == [body]
    assert ask("GET", "/v1/latest")
    assert ask("GET", "/v1/accounts/{id}", path_parameters={"id": 1})["state"]["account"]
    unsent = t.Envelope.sign(network.genesis.network, now, 1, entries, keys).content
    query = {"expiry": now, "body": unsent.body.hex()}
    lost = {"path_parameters": {"id": unsent.id.hex()}, "query": query}
    eventually(lambda: "expired" in ask("GET", "/v1/envelopes/{id}", **lost))

    document = network.get(0, "/openapi.json")
    line = {"$ref": "#/components/schemas/CertifiedBlock", "components": document["components"]}
    with urllib.request.urlopen(f"{network.urls[0]}/v1/blocks/stream?height={height}") as stream:
        for _ in range(3):
            jsonschema_rs.validate(line, json.loads(stream.readline()))
