"""Runs a page of the docs. docs/development.md describes the marks on its blocks."""

import re
from typing import Any

from .site import Site

BLOCK = re.compile(r"^```(\w+) ?([^\n]*)\n(.*?)^```$", re.MULTILINE | re.DOTALL)


def run_page(site: Site, name: str, **options: Any) -> str:
    """Runs the archive's own copy of the page, in one shell, and returns what it printed."""
    script = ""
    expected: list[str] = []
    for language, mark, text in BLOCK.findall((site.root / "docs" / name).read_text()):
        if title := re.fullmatch(r'title="(.+)"', mark):
            script += f"mkdir -p $(dirname {title[1]}); cat > {title[1]} <<'FILE'\n{text}FILE\n"
        elif mark == "output":
            expected += text.splitlines()
        elif language == "sh" and mark != "manual":
            script += text
    assert script, f"{name} shows nothing to run"
    printed = site.run(script, **options)
    for line in expected:
        pattern = ".*".join(re.escape(part) for part in line.split("..."))
        assert re.search(f"^{pattern}$", printed, re.MULTILINE), (
            f"{name}: no {line!r} in:\n{printed}"
        )
    return printed
