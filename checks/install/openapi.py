"""Checks a real cluster's replies against the OpenAPI description."""

import json
import ssl
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path
from typing import Any

import jsonschema
import yaml


class Api:
    """One node, every reply of which must fit its description."""

    def __init__(self, description: Path, folder: Path) -> None:
        self.description = yaml.safe_load(description.read_text())
        node = json.loads((folder / "cluster.json").read_text())["nodes"][0]
        self.url = f"https://{node['host']}:{node['port']}"
        tls = ssl.create_default_context(cafile=folder / "ca.pem")
        tls.load_cert_chain(folder / "credential.pem")
        self.opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
        )
        self.called: set[str] = set()

    def call(self, path: str, body: bytes | None = None, status: int = 200, **query: Any) -> Any:
        try:
            reply = self.opener.open(f"{self.url}{path}?{urllib.parse.urlencode(query)}", body, 60)
        except urllib.error.HTTPError as refusal:
            reply = refusal
        content = reply.read()
        assert reply.status == status, f"{path} gave {reply.status}: {content!r}"
        responses = self.description["paths"][path]["get" if body is None else "post"]["responses"]
        described = responses.get(
            str(status), self.description["components"]["responses"]["Problem"]
        )
        kind = reply.headers.get_content_type()
        schema = described["content"][kind]["schema"]
        self.called.add(path)
        if kind != "application/json":
            return content
        document = json.loads(content)
        jsonschema.Draft202012Validator(
            schema | {"components": self.description["components"]}
        ).validate(document)
        return document

    def call_every_reader(self) -> None:
        pair: dict[str, Any] = {"src": 17, "dst": 903}
        answer = self.call("/v1/why", **pair)
        (cause,) = answer["causes"]
        device = cause["vertex"].split("/")[0]
        self.call("/v1/explain", id=self.call("/v1/packets", **pair)["packets"][0]["id"])
        self.call("/v1/evidence", **pair)
        assert self.call("/v1/trace", **pair)["forward"][0]["outcome"] == answer["loss"]["symptom"]
        assert self.call("/v1/traffic", **pair)["spans"]
        assert self.call("/v1/tuples", device="tor-17", relation="route")["records"]
        assert self.call("/v1/lines", device=device, file=cause["file"], line=cause["line"])[
            "records"
        ]
        assert self.call("/v1/changes")["records"]
        assert self.call("/v1/losses", since="10s")["pairs"]
        self.call("/v1/impact", change=cause["vertex"], since="10s")
        (incident,) = self.call("/v1/incidents")["incidents"]
        assert incident["causes"] == [cause]
        assert incident["id"].encode() in self.call("/v1/incidents/metrics")
        assert self.call("/v1/export", device="tor-17")["lines"]
        first: dict[str, Any] = {"from": 1, "to": 1}
        self.call("/v1/backup/restores")
        self.call("/v1/backup/streams", device=device)
        self.call("/v1/backup/page", device=device, incarnation=1, kind="state", **first)
        for path in ["/v1/status", "/v1/nodes", "/v1/map", "/metrics"]:
            self.call(path)
        for probe in ["/ready", "/serving", "/live"]:
            self.call(probe)
        self.call("/v1/links", b"")
        self.call("/v1/revocations")
        self.call("/v1/revocations", b'{"serials": []}')
        self.call("/v1/records", b"{}", status=422)
        self.call("/v1/why", status=400)
        readers = {path for path, methods in self.description["paths"].items() if "get" in methods}
        assert readers <= self.called, f"not checked: {readers - self.called}"
