import json
from pathlib import Path
from typing import Any

import pytest

import homeport
from homeport import Client
from homeport._connection import Origin
from homeport.testing import LocalCluster


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_a_file_written_by_hand(cluster: LocalCluster, tmp_path: Path, encoding: str) -> None:
    real = json.loads(cluster.file.read_text())
    (tmp_path / "ca.crt").write_bytes(Path(real["ca"]).read_bytes())
    written = {"ca": "ca.crt", "regions": {"west": [{"http": real["regions"]["west"][0]["http"] + "/"}]}}
    (tmp_path / "cluster.json").write_text(json.dumps(written, indent=1), encoding, newline="\r\n")
    with Client.from_cluster_file(tmp_path / "cluster.json", token=real["token"]) as db:
        assert db.create_tenant(encoding, "west")["owner"] == "west"


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("{", "not a cluster's file"),
        ("[]", "not a cluster's file"),
        ('{"token": "t"}', "lacks 'regions'"),
        ('{"token": "t", "regions": {}}', "at least one node"),
        ('{"token": "t", "regions": {"east": [{"grpc": "localhost:1"}]}}', "lacks 'http'"),
        ('{"token": "t", "regions": {"East": []}}', "neither"),
        ('{"token": "t", "regions": {"east": [], "east": []}}', "twice"),
        ('{"regions": {"east": [{"http": "http://localhost:1"}]}}', "lacks 'token'"),
        ('{"token": "t", "ca": "c", "regions": {"east": [{"http": "http://localhost:1"}]}}', "must be https"),
        ('{"token": "t", "ca": "c", "regions": {"east": [{"http": "https://localhost:1"}]}}', "cannot be read"),
    ],
)
def test_a_bad_file_says_why(tmp_path: Path, text: str, cause: str) -> None:
    (tmp_path / "cluster.json").write_text(text)
    with pytest.raises(homeport.InvalidError, match=cause):
        Client.from_cluster_file(tmp_path / "cluster.json")


@pytest.mark.parametrize(
    "settings",
    [
        {"east": "http://localhost:1"},
        {"east": ["localhost:1"]},
        {"east": ["http://localhost:1/v1"]},
        {"east": ["http://localhost:1"], "west": ["http://localhost:1"]},
        {"east": ["http://localhost:1"], "region": "west"},
        {"east": ["http://localhost:1"], "token": ""},
    ],
)
def test_bad_settings_are_refused(settings: dict[str, Any]) -> None:
    settings.setdefault("token", "t")
    with pytest.raises(homeport.InvalidError):
        Client(**settings)


def test_only_the_right_cluster_and_token_are_served(cluster: LocalCluster) -> None:
    real = json.loads(cluster.file.read_text())
    right = {"east": [real["regions"]["east"][0]["http"]], "token": real["token"], "ca": real["ca"]}
    cases: list[tuple[dict[str, Any], type[Exception]]] = [
        ({"cluster": "another"}, homeport.WrongClusterError),
        ({"ca": None}, homeport.WrongClusterError),
        ({"token": "another"}, homeport.UnauthenticatedError),
    ]
    for wrong, error in cases:
        with Client(**right | wrong) as db, pytest.raises(error):
            db.create_tenant("stray", "east")
    assert "stray" not in [tenant["tenant"] for tenant in cluster.client().tenants()]


@pytest.mark.parametrize(
    ("url", "host"),
    [("https://db.test", b"db.test"), ("http://[::1]:80", b"[::1]"), ("http://db.test:443", b"db.test:443")],
)
def test_the_host_header_leaves_out_the_usual_port(url: str, host: bytes) -> None:
    assert Origin.of(url).authority == host
