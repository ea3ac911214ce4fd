"""A recorder and the FRR adapter, set up as docs/frr.md says, and the commands that ask them."""

import difflib
import json
import os
import re
import subprocess
import time
from pathlib import Path
from typing import Any

from .edits import Edit
from .plan import ADAPTER, ROUTERS, Files, inventory, rack
from .routers import SetUpError, shell, spawn, wait_for

CHECKOUT = Path(__file__).resolve().parents[2]
LAUNCHER = str(CHECKOUT / "fabricwise")
PASSING = {"lagging", "gap", "in_flight", "unreachable"}
"""Reasons for an incomplete answer that waiting ends."""

Reply = dict[str, Any]


class Product:
    def __init__(self, folder: Path, files: Files) -> None:
        self._configs, self._cluster = folder / "configs", folder / "cluster"
        self._configs.mkdir()
        self.save(files)
        (folder / "inventory").write_text(inventory())
        os.environ["FABRICWISE_JAVA_OPTS"] = "-Xmx600m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC"
        os.environ.update(XDG_STATE_HOME=str(folder), XDG_CONFIG_HOME=str(folder))
        shell(f"{LAUNCHER} init --cluster {self._cluster} a={ADAPTER}:7170")
        node, adapter = folder / "node.log", folder / "adapter.log"
        spawn("ops", node, LAUNCHER, "serve", "--cluster", self._cluster / "hosts/a")
        wait_for("the recorder", lambda: "listening" in node.read_text())
        words = [folder / "inventory", self._configs, "--listen", ADAPTER]
        spawn("ops", adapter, LAUNCHER, "adapter", "frr", *words, "--cluster", self._cluster)
        wait_for("the adapter", lambda: "Listening" in adapter.read_text())
        manual = (CHECKOUT / "docs/frr.md").read_text()
        script = re.findall(r"(?ms)^ *#!/bin/bash$.*?^ *\) done$", manual)[0]
        for router in ROUTERS:
            spawn(router, folder / f"{router}.log", "bash", "-c", script, "routes", ADAPTER)

    def save(self, files: Files) -> None:
        for router, lines in files.items():
            file, text = self._configs / f"{router}.conf", "\n".join([*lines, ""])
            if not file.exists() or file.read_text() != text:
                draft = self._configs.with_name("draft")
                draft.write_text(text)
                draft.replace(file)

    def check(self, edit: Edit, context: int) -> tuple[int, Reply]:
        name = f"{edit.router}.conf"
        patch = difflib.unified_diff(
            edit.before, edit.after, f"a/{name}", f"b/{name}", n=context, lineterm=""
        )
        return self._ask("\n".join([*patch, ""]), "check", "--diff", "-")

    def why(self, source: str, target: str, since: str) -> Reply:
        status, reply = self._ask("", "why", str(rack(source)), str(rack(target)), "--since", since)
        if "error" in reply:
            raise SetUpError(f"why exits {status}: {reply}")
        return reply

    def _ask(self, given: str, *words: str) -> tuple[int, Reply]:
        command = [LAUNCHER, *words, "--json", "--cluster", str(self._cluster)]
        for _ in range(4):
            done = subprocess.run(command, input=given, capture_output=True, text=True)
            reply: Reply = json.loads(done.stdout) if done.stdout else {"error": done.stderr}
            if not any(it["reason"] in PASSING for it in reply.get("missing", [])):
                break
            time.sleep(2)
        return done.returncode, reply
