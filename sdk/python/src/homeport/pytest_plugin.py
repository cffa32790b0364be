"""Fixtures, which pytest finds by itself once this package is installed."""

from collections.abc import Iterator

import pytest

from ._sync import Client
from .testing import LocalCluster


@pytest.fixture
def homeport_cluster() -> Iterator[LocalCluster]:
    """A new, empty cluster, which the test may cut and kill."""
    with LocalCluster() as cluster:
        yield cluster


@pytest.fixture
def homeport_client(homeport_cluster: LocalCluster) -> Client:
    """A client of `homeport_cluster`, with the admin's token."""
    return homeport_cluster.client()
