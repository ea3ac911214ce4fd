"""The two trials. Pings are the truth in both."""

import difflib
import time
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import UTC, datetime

from .design import Design
from .edits import HEADING, Edit, Editor
from .plan import ROUTERS, Files
from .product import Product, Reply
from .routers import Losses, Routers, SetUpError

DOUBT_SECONDS = 12
"""How long the tables must stand still before pings convict the product."""
QUIET_SECONDS = 11
"""A cause is confirmed only if the pair had worked for longer than a line takes to be applied."""


@dataclass(frozen=True)
class Outcome:
    trial: str
    """`check`, or `undo`."""
    verdict: str
    wrong: bool
    lost: int
    known: bool
    """Whether the rules know each line of the files and of the edit."""
    edits: list[str]
    reply: Reply


def _describe(edit: Edit) -> str:
    return f"{edit.router} {edit.kind}: " + " | ".join(edit.changes()).replace("\n", "")


def _commands(edit: Edit) -> list[str]:
    """What to type for an edit. There is nothing if it moves lines, or edits a section's frame."""
    if edit.kind == "move" or any(HEADING.match(it[1:]) for it in edit.lines()):
        return []
    commands = []
    for _, old, old_end, new, new_end in difflib.SequenceMatcher(
        None, edit.before, edit.after, autojunk=False
    ).get_opcodes():
        if edit.before[old:old_end] != edit.after[new:new_end]:
            commands += _headings(edit.before[:old])
            for gone in map(str.strip, edit.before[old:old_end]):
                commands.append(gone[3:] if gone.startswith("no ") else f"no {gone}")
            commands += edit.after[new:new_end]
    return commands


def _headings(above: list[str]) -> list[str]:
    opened: list[str] = []
    for line in filter(HEADING.match, above):
        opened = opened[:-1] if "exit" in line else [*opened, line]
    return opened


class Trials:
    def __init__(self, design: Design, editor: Editor, routers: Routers, product: Product) -> None:
        self.design, self.editor, self.routers, self.product = design, editor, routers, product

    def _restore(self, anyway: list[str]) -> None:
        self.product.save(self.design.files)
        self.routers.load(self.design.files, anyway)
        if self.routers.settled_losses() and self.routers.settled_losses(DOUBT_SECONDS):
            raise SetUpError("the healthy files lose pings")

    def checks(self, count: int) -> Iterator[Outcome]:
        """Asks `check` about each edit of the healthy files. Then loads each alone, and pings."""
        self._restore([])
        files = self.design.files
        routers = [self.editor.any_router() for _ in range(count)]
        edits = [self.editor.edit(router, files[router]) for router in routers]
        # The manual asks for whole files, but git's own three lines must not mislead either.
        said = [self.product.check(it, self.editor.random.choice([1000, 1000, 3])) for it in edits]
        for edit, (status, reply) in zip(edits, said, strict=True):
            self.routers.load(files | {edit.router: edit.after})
            losses = self.routers.settled_losses()
            if status == (0 if losses else 4):
                losses = self.routers.settled_losses(DOUBT_SECONDS)
            wrong = status == (0 if losses else 4) or status not in (0, 2, 3, 4)
            known = edit.is_known() and not self.design.oddities
            lost = sum(losses.values())
            yield Outcome("check", f"exit {status}", wrong, lost, known, [_describe(edit)], reply)

    def undo(self) -> Outcome:
        """Saves and types edits until two are in and pings are lost. Undoes what is confirmed."""
        self._restore(ROUTERS)
        time.sleep(QUIET_SECONDS)
        since = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
        files = dict(self.design.files)
        made: list[Edit] = []
        losses: Losses = {}
        while len(made) < len(ROUTERS) and (len(made) < 2 or not losses):
            router = self.editor.random.choice(
                [it for it in ROUTERS if files[it] is self.design.files[it]]
            )
            edit = self.editor.edit(router, files[router])
            if commands := _commands(edit):
                made.append(edit)
                files[router] = edit.after
                self.product.save(files)
                if not self.routers.type(router, commands, edit.after):
                    return Outcome("undo", "FRR refuses", False, 0, False, [_describe(edit)], {})
                losses = self.routers.settled_losses()
        known = all(it.is_known() for it in made) and not self.design.oddities
        described = [_describe(it) for it in made]
        if not losses:
            return Outcome("undo", "no loss", False, 0, known, described, {})
        pair = self.editor.random.choice(sorted(losses))
        reply = self.product.why(*pair, since)
        reply.pop("tree", None)
        if not reply.get("confirmed"):
            return Outcome("undo", "not confirmed", False, losses[pair], known, described, reply)
        if not all("file" in cause for cause in reply["causes"]):
            verdict = "confirmed, but no line to undo"
            return Outcome("undo", verdict, False, losses[pair], known, described, reply)
        self.routers.load(self._without(files, made, reply["causes"]))
        stays = pair in self.routers.settled_losses()
        stays = stays and pair in self.routers.settled_losses(DOUBT_SECONDS)
        return Outcome("undo", "confirmed", stays, losses[pair], known, described, reply)

    @staticmethod
    def _without(files: Files, made: list[Edit], causes: list[Reply]) -> Files:
        """A cause is an edit, or else a line that was there before, which then goes."""
        undone = dict(files)
        for cause in causes:
            router, text = cause.get("file", "").removesuffix(".conf"), cause.get("text", "")
            named = [
                it
                for it in made
                if it.router == router and text.strip() in (line[1:].strip() for line in it.lines())
            ]
            if named:
                undone[router] = named[0].before
            elif router in undone:
                undone[router] = [it for it in undone[router] if it.strip() != text.strip()]
        return undone
