"""What Client and AsyncClient share beyond their calls: settings, sessions, and the reading of httpx's errors."""

import copy
import json
import os
import ssl
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Self, TypedDict, Unpack

import httpx

from ._calls import Calls, positive
from ._options import Region
from ._plan import NoReply, Send
from ._request import header
from ._routing import Cluster
from ._tokens import Tokens
from .errors import InvalidError

_CONNECT_TIMEOUT = 2.0
KEPT_CONNECTIONS = 100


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
        self._calls = Calls(Cluster(urls, local, cluster, token), Tokens(), positive(timeout), decimals)
        self._owns_connections = True
        limits = httpx.Limits(max_connections=None, max_keepalive_connections=KEPT_CONNECTIONS, keepalive_expiry=60)
        self._connect(verify=_trusting(ca), limits=limits)

    def _connect(self, verify: ssl.SSLContext, limits: httpx.Limits) -> None:
        raise NotImplementedError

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
    schemes = ("https",) if ca else ("http", "https")
    for url in listed:
        try:
            parsed = httpx.URL(url)
        except (httpx.InvalidURL, TypeError) as error:
            raise InvalidError(f"{url!r} is not a URL: {error}") from error
        if parsed.scheme not in schemes or not parsed.host or parsed.raw_path != b"/":
            raise InvalidError(f"{url!r} must be {' or '.join(s + '://HOST:PORT' for s in schemes)}")
    return list(dict.fromkeys(url.rstrip("/") for url in listed))


def _trusting(ca: str | os.PathLike[str] | None) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cafile=ca)
    except OSError as error:
        raise InvalidError(f"the authority's certificate cannot be read from {ca}: {error}") from error


def http_request(step: Send) -> httpx.Request:
    timeout = step.timeout
    timeouts = {"connect": min(timeout, _CONNECT_TIMEOUT), "read": timeout, "write": timeout, "pool": timeout}
    headers = [(name.encode(), value) for name, value in step.headers.items()]
    return httpx.Request(step.method, step.url, headers=headers, content=step.body, extensions={"timeout": timeouts})


def no_reply(error: httpx.RequestError) -> NoReply:
    unsent = isinstance(error, httpx.ConnectError | httpx.ConnectTimeout | httpx.PoolTimeout)
    reason = str(error) or type(error).__name__
    silent = isinstance(error, httpx.TimeoutException)
    return NoReply(reason, not unsent, silent, untrusted="CERTIFICATE_VERIFY_FAILED" in reason)
