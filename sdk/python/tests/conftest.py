import secrets
from collections.abc import Iterator

import pytest

from homeport import Client
from homeport.testing import LocalCluster


@pytest.fixture(scope="session")
def cluster() -> Iterator[LocalCluster]:
    with LocalCluster("--tls") as cluster:
        yield cluster


@pytest.fixture
def db(cluster: LocalCluster) -> Client:
    return cluster.client()


@pytest.fixture
def tenant(db: Client) -> str:
    return db.create_tenant("t-" + secrets.token_hex(4), home="east")["tenant"]
