"""What Client and AsyncClient share beyond their calls: settings and sessions."""

import copy
import json
import os
import ssl
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Self, TypedDict, Unpack

from ._calls import Calls, positive
from ._connection import Origin
from ._options import Region
from ._request import header
from ._routing import Cluster
from ._tokens import Tokens
from ._transport import Transport
from .errors import InvalidError


class FileOptions(TypedDict, total=False):
    token: str | None
    region: Region | None
    timeout: float
    decimals: bool


class BaseClient:
    def __init__(
        self,
        *,
        east: Sequence[str] = (),
        west: Sequence[str] = (),
        token: str,
        region: Region | None = None,
        cluster: str | None = None,
        ca: str | os.PathLike[str] | None = None,
        timeout: float = 30.0,
        decimals: bool = False,
    ) -> None:
        """Make a client. It connects when it is first used.

        Args:
            east: The URLs of East's nodes or gateways. The client uses no others.
            west: The same for West.
            token: The bearer token.
            region: The region to prefer. By default it is the first that has URLs.
            cluster: The name of the cluster to keep to. By default it is that of the first listed node to answer.
            ca: The file of the authority that signed the nodes' certificates. By default the system's are trusted.
            timeout: The seconds that a call may take, with all its retries.
            decimals: Read every fraction as a Decimal. By default only those that a float would change are.
        """
        urls = {name: _urls(name, listed, ca) for name, listed in (("east", east), ("west", west)) if listed}
        if not urls:
            raise InvalidError("give the URL of at least one node, in east or west")
        if both := set(urls.get("east", ())) & set(urls.get("west", ())):
            raise InvalidError(f"{both.pop()} is listed under both regions")
        local = region or ("east" if east else "west")
        if local not in urls:
            raise InvalidError(f"the client has no URL in the region {local!r}")
        header("token", token)
        if cluster is not None:
            header("cluster", cluster)
        transport = Transport((url for listed in urls.values() for url in listed), _trusting(ca))
        self._calls = Calls(Cluster(transport, urls, local, cluster, token), Tokens(), positive(timeout), decimals)
        self._owns_connections = True

    @classmethod
    def from_cluster_file(cls, path: str | os.PathLike[str], **options: Unpack[FileOptions]) -> Self:
        """Make a client for the nodes, the token and the authority that a `cluster.json` names."""
        path = Path(path)
        try:
            file = json.loads(path.read_bytes(), object_pairs_hook=_without_repeats)
            settings: dict[str, Any] = {
                region: [node["http"] for node in nodes] for region, nodes in file["regions"].items()
            }
            if unknown := settings.keys() - {"east", "west"}:
                raise ValueError(f'the region {unknown.pop()!r} is neither "east" nor "west"')
            settings |= options
            settings["token"] = file["token"] if options.get("token") is None else options["token"]
            settings["ca"] = path.parent / file["ca"] if file.get("ca") else None
        except KeyError as error:
            raise InvalidError(f"{path} lacks {error}") from error
        except (AttributeError, TypeError, ValueError) as error:
            raise InvalidError(f"{path} is not a cluster's file: {error}") from error
        return cls(cluster=file.get("cluster_name") or None, **settings)

    def session(self, exported: str | None = None) -> Self:
        """Return a client that shares this one's connections, and has tokens of its own.

        They are those of `export_session`, or none. Making one costs next to nothing, and it need not be closed.
        """
        session = copy.copy(self)
        tokens = Tokens.restore(exported) if exported else Tokens()
        session._calls = Calls(self._calls.cluster, tokens, self._calls.timeout, self._calls.decimals)
        session._owns_connections = False
        return session

    def export_session(self) -> str:
        """Return the tokens of this session's writes, as text that fits a cookie."""
        return self._calls.tokens.export()


def _without_repeats(members: list[tuple[str, Any]]) -> dict[str, Any]:
    names = [name for name, _ in members]
    for name in names:
        if names.count(name) > 1:
            raise ValueError(f"{name!r} comes twice")
    return dict(members)


def _urls(region: str, listed: Sequence[str], ca: object) -> list[str]:
    if isinstance(listed, str):
        raise InvalidError(f"{region} is one string; give a list of URLs")
    form = "https://HOST:PORT" if ca else "http://HOST:PORT or https://HOST:PORT"
    for url in listed:
        try:
            origin = Origin.of(url)
        except (AttributeError, TypeError, ValueError) as error:
            raise InvalidError(f"{url!r} must be {form}: {error}") from error
        if ca and not origin.secure:
            raise InvalidError(f"{url!r} must be {form}")
    return list(dict.fromkeys(url.rstrip("/") for url in listed))


def _trusting(ca: str | os.PathLike[str] | None) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cafile=ca)
    except OSError as error:
        raise InvalidError(f"the authority's certificate cannot be read from {ca}: {error}") from error
