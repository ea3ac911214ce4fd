"""The writers of a phase under load, and the audit of what they wrote."""

import gc
import threading
import time
from collections.abc import Callable
from functools import partial

from ..machines.cluster import Nodes, is_settled
from ..record import RECOVERY_SECONDS, Json, background, now, wait_for
from ..truth.ledgers import RATES
from ..truth.plan import USUAL, make_plan
from .client import Client
from .writers import Writer


class Workload:
    def __init__(self, cluster: Nodes, settings: Json) -> None:
        self.client, self.record = cluster.client, cluster.record
        self.settings = USUAL | settings | {"start": now()}
        self.record.add("settings", **self.settings)
        self.script, self.fabric = make_plan(self.settings)
        gc.freeze()  # scanning the script would pause the clients for a second
        self.stop = threading.Event()
        self.writers = [
            Writer(self.client, self.script, group, self.stop, self.pace_of(group[0]))
            for group in self.fabric.writers
        ]
        self.threads = [background(writer.run) for writer in self.writers]
        if not wait_for(self.marked, RECOVERY_SECONDS):
            raise RuntimeError("the first records were not acknowledged: is the cluster new?")

    def pace_of(self, device: str) -> float:
        return float(self.settings["pace"]) * (
            2 if self.settings["trial"] and device in RATES else 1
        )

    def marked(self) -> int:
        """The time through which the fabric's steady devices are acknowledged."""
        steady = self.fabric.steady
        return min(w.marks.get(d, 0) for w in self.writers for d in w.devices if d in steady)

    def finish(self) -> None:
        """Lets each writer save what it still holds, and then reads it all back."""
        self.stop.set()
        wait_for(lambda: not any(thread.is_alive() for thread in self.threads), RECOVERY_SECONDS)
        stuck = sorted(thread.name for thread in self.threads if thread.is_alive())
        self.record.fact("P31", "clients that are not served after the faults", [], stuck)
        self.audit(self.client)

    def audit(self, client: Client, **notes: int) -> None:
        """Gets a complete status, the members and every device whole, from every node."""
        deadline = time.monotonic() + RECOVERY_SECONDS

        def whole(node: str, device: str) -> bool:
            query = {"device": device}
            while page := client.get(node, "export", query, **notes):
                if page["incomplete"] not in (None, "expired"):
                    return False
                if page["next"] is None:
                    return True
                query = {"device": device, "from": page["next"]}
            return False

        def audit_node(node: str) -> None:
            def get(route: str) -> Json:
                return client.get(node, route, None, **notes) or {}

            steps: dict[str, Callable[[], object]] = {
                device: partial(whole, node, device) for device in [*self.script.streams, "rival"]
            }
            steps["status"] = lambda: get("status").get("complete")
            steps["members"] = lambda: is_settled(get("nodes").get("nodes", []), client.members)
            failed = [
                what
                for what, step in steps.items()
                if not wait_for(step, deadline - time.monotonic())
            ]
            promise = "P40" if notes else "P31"
            self.record.fact(promise, f"what {node} cannot give whole", [], failed)

        for thread in [background(audit_node, node) for node in client.members]:
            thread.join()
