"""An unpacked archive, and a user who is not root to run it."""

import glob
import os
import pwd
import shutil
import subprocess
import tarfile
from pathlib import Path
from typing import Any

CHECKOUT = Path(__file__).resolve().parents[2]


class Site:
    """Its commands see the system's programs, the archive, and nothing of the checkout."""

    def __init__(self, home: Path, tools: list[Path]) -> None:
        self.home = home
        self.user = pwd.getpwnam("nobody") if os.geteuid() == 0 else None
        with tarfile.open(
            max(CHECKOUT.glob("target/fabricwise-*.tar.gz"), key=os.path.getmtime)
        ) as tar:
            tar.extractall(home)
        (self.root,) = home.glob("fabricwise-*")
        (home / "tools").mkdir()
        for tool in tools:
            shutil.copy(tool, home / "tools")
        java = Path(os.environ["JAVA_HOME"])
        if java.is_relative_to(Path.home()):
            java = shutil.copytree(java, home / "java")
        self.environment = {
            "HOME": str(home),
            "JAVA_HOME": str(java),
            "PATH": f"{self.root}/bin:{home}/tools:/usr/bin:/bin",
            "FABRICWISE_CLUSTER": str(self.root / "demo"),
        }
        if self.user:
            subprocess.run(
                ["chown", "-R", f"{self.user.pw_uid}:{self.user.pw_gid}", self.home], check=True
            )

    def start(self, script: str, **options: Any) -> "subprocess.Popen[str]":
        options = {"cwd": self.root, "env": self.environment, **options}
        if self.user:
            options = {
                "user": self.user.pw_uid,
                "group": self.user.pw_gid,
                "extra_groups": [],
            } | options
        return subprocess.Popen(
            ["bash", "-euo", "pipefail", "-c", script],
            stdin=subprocess.DEVNULL,
            text=True,
            **options,
        )

    def run(self, script: str, **options: Any) -> str:
        """Returns its standard output, and fails if the script does."""
        process = self.start(script, stdout=subprocess.PIPE, **options)
        out, _ = process.communicate(timeout=300)
        if process.returncode != 0:
            raise AssertionError(f"exit code {process.returncode} from:\n{script}\n{out}")
        return out

    def as_java_developer(self) -> dict[str, Any]:
        """Options for a shell with Java 17 and Maven. It may read the builder's Maven cache, and
        writes only to one of its own."""
        (java,) = glob.glob("/usr/lib/jvm/java-17-openjdk-*")
        shims = self.home / "maven-tools"
        shims.mkdir()
        (shims / "mvn").write_text(
            f"#!/bin/sh\nHOME={Path.home()} JAVA_HOME={java} exec {CHECKOUT}/mvnw --batch-mode"
            f" -Dmaven.repo.local={self.home}/m2"
            f' -Dmaven.repo.local.tail={Path.home()}/.m2/repository "$@"\n'
        )
        if self.user:
            # The shell is root's, to reach that cache. The cluster's files must stay the user's.
            (shims / "fabricwise").write_text(
                f"#!/bin/sh\nexec setpriv --reuid={self.user.pw_uid} --regid={self.user.pw_gid}"
                f' --clear-groups {self.root}/bin/fabricwise "$@"\n'
            )
        for shim in shims.iterdir():
            shim.chmod(0o755)
        path = f"{shims}:{java}/bin:{self.environment['PATH']}"
        return {
            "user": None,
            "group": None,
            "extra_groups": None,
            "env": self.environment | {"PATH": path},
        }
