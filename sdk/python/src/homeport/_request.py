"""Puts a caller's text into URLs and headers, so that it stays text."""

import re
from collections.abc import Mapping
from typing import Any
from urllib.parse import quote

from .errors import InvalidError, TooLargeError

_REQUEST_BYTES = 6 << 20
_LONGEST_TEXT = 15 << 10  # a cursor of the feed
_UNFIT_FOR_HEADER = re.compile(r"[\x00-\x1f\x7f]|^ | $|^$")


def _utf8(what: str, text: str) -> bytes:
    if not isinstance(text, str):
        raise InvalidError(f"{what} must be a string, not {text!r:.50}")
    if len(text) > _LONGEST_TEXT:
        raise InvalidError(f"{what} is too long, at {len(text)} characters")
    try:
        return text.encode()
    except UnicodeEncodeError as error:
        raise InvalidError(f"{what} is not Unicode: {error}") from error


def segment(what: str, name: str) -> str:
    """Return a name as one step of a path. Those that are refused would lead to another path."""
    if name in ("", ".", ".."):
        raise InvalidError(f'{what} cannot be empty, "." or ".."')
    return quote(_utf8(what, name), safe="")


def header(what: str, value: str) -> bytes:
    encoded = _utf8(what, value)
    if _UNFIT_FOR_HEADER.search(value):
        raise InvalidError(f"{what} cannot be empty, have a control character, or begin or end with a space")
    return encoded


def query(parameters: Mapping[str, Any]) -> str:
    """Return the end of a URL. It leaves out parameters that are None or False."""
    pairs = []
    for name, value in parameters.items():
        if value is not None and value is not False:
            text = str(value).lower() if isinstance(value, int) else value
            pairs.append(f"{name}={quote(_utf8(name, text), safe='')}")
    return "?" + "&".join(pairs) if pairs else ""


def bounded(body: bytes) -> bytes:
    """Refuse a body on which a node would hang up, since that would look like a fault and be retried."""
    if len(body) > _REQUEST_BYTES:
        raise TooLargeError(f"a request may take {_REQUEST_BYTES} bytes; split this one")
    return body
