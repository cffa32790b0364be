import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from homeport import Client, OwnerUnreachableError, UnavailableError
from homeport.testing import LocalCluster


def test_the_fixture_can_be_cut_and_killed(homeport_cluster: LocalCluster, homeport_client: Client) -> None:
    db = homeport_client
    db.create_tenant("acme", home="east")
    homeport_cluster.cut()
    with pytest.raises((OwnerUnreachableError, UnavailableError)):
        db.put("acme", "k", 1, durability="both", timeout=0.5)
    homeport_cluster.heal()
    homeport_cluster.kill("west")
    homeport_cluster.start("west")
    homeport_cluster.wait()
    db.put("acme", "k", 2, durability="both")
    with pytest.raises(RuntimeError, match="not in this cluster"):
        homeport_cluster.kill("north")


def test_a_closed_cluster_leaves_nothing() -> None:
    with LocalCluster() as cluster:
        db = Client.from_cluster_file(cluster.file, timeout=0.2)
    with db, pytest.raises(UnavailableError) as refused:
        db.put("acme", "k", 1)
    assert not refused.value.outcome_unknown
    assert not cluster.dir.exists()


def test_a_failed_start_says_why(monkeypatch: pytest.MonkeyPatch) -> None:
    with pytest.raises(RuntimeError, match="unknown flag"):
        LocalCluster("--no-such")
    monkeypatch.setenv("HOMEPORT_BIN", "no-such-program")
    with pytest.raises(FileNotFoundError, match="HOMEPORT_BIN"):
        LocalCluster()


def test_a_script_that_fails_leaves_no_process() -> None:
    script = """
import json
from homeport.testing import LocalCluster
cluster = LocalCluster()
print(json.loads(cluster.file.read_text())["witness"]["pid"])
raise SystemExit(1)
"""
    witness = int(subprocess.run([sys.executable, "-c", script], stdout=subprocess.PIPE, check=False).stdout)
    runs = Path(f"/proc/{witness}/exe").exists()
    if runs:
        os.kill(witness, signal.SIGKILL)
    assert not runs
