"""A real cluster for an application's tests. It needs the program `homeport`, on PATH or in HOMEPORT_BIN."""

import atexit
import os
import shutil
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path
from typing import Self, Unpack

from ._base import FileOptions
from ._options import Region
from ._sync import Client


class LocalCluster:
    """Both regions and the witness, on free ports of this machine. It ends with this process, however that ends.

    Each region has one node, unless `flags` for `homeport local up` say otherwise, as "--nodes=3" does. A target is a
    region, "witness", or a node such as "east-0".
    """

    def __init__(self, *flags: str) -> None:
        wanted = os.environ.get("HOMEPORT_BIN") or "homeport"
        program = shutil.which(wanted)
        if program is None:
            raise FileNotFoundError(
                f"there is no program {wanted!r}: put homeport on PATH, or its path in HOMEPORT_BIN"
            )
        self._program = Path(program).absolute()
        with ExitStack() as resources:
            self.dir = Path(resources.enter_context(tempfile.TemporaryDirectory(prefix="homeport-")))
            self.file = self.dir / "cluster.json"
            """The cluster's addresses and its admin's token."""
            up = resources.enter_context(  # To leave a Popen closes its input, and waits for it.
                subprocess.Popen(
                    self._command("up", "--tiny", "--until-eof", *flags),
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                    stderr=subprocess.STDOUT,
                    text=True,
                )
            )
            said = ""
            for line in up.stdout or ():
                said += line
                if line.startswith("Ctrl-C"):
                    break
            else:
                raise RuntimeError(f"the cluster did not start: {said}")
            resources.callback(self._run, "down")  # A forked process may hold the input open.
            # Otherwise the exit would remove the folder first, and with it the list of the processes to stop.
            atexit.register(self.close)
            resources.callback(atexit.unregister, self.close)
            self._resources = resources.pop_all()

    def client(self, **options: Unpack[FileOptions]) -> Client:
        """Return a new client with the admin's token, which is closed with the cluster."""
        return self._resources.enter_context(Client.from_cluster_file(self.file, **options))

    def cut(self) -> None:
        """Drop all traffic between the regions. Clients still reach both."""
        self._run("cut")

    def isolate(self, region: Region) -> None:
        """Cut a region from the other and from the witness, so that it is taken over while it runs."""
        self._run("isolate", region)

    def heal(self) -> None:
        """End every cut and isolation."""
        self._run("heal")

    def kill(self, target: str) -> None:
        """Kill the target's processes, and keep their disks."""
        self._run("kill", target)

    def start(self, target: str) -> None:
        """Launch what was killed."""
        self._run("start", target)

    def pause(self, target: str) -> None:
        """Freeze the target's processes."""
        self._run("pause", target)

    def resume(self, target: str) -> None:
        """End a pause."""
        self._run("resume", target)

    def wait(self) -> None:
        """Return once both regions serve, as after a heal or a start."""
        self._run("wait")

    def close(self) -> None:
        """Stop the cluster, and delete its data."""
        self._resources.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _command(self, verb: str, *arguments: str) -> list[str]:
        return [str(self._program), "local", verb, f"--dir={self.dir}", *arguments]

    def _run(self, verb: str, *targets: str) -> None:
        done = subprocess.run(self._command(verb, "--", *targets), capture_output=True, text=True, check=False)
        if done.returncode != 0:
            raise RuntimeError(f"homeport local {verb}: {done.stderr.strip()}")
