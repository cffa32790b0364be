"""JSON that changes no number, so that a document can be read, edited and saved again."""

from decimal import Decimal
from typing import Any

import simplejson

from .errors import InvalidError


def _fraction(text: str) -> float | Decimal:
    """Return a float, unless that would be written back as another number."""
    near = float(text)
    if repr(near) == text:
        return near
    exact = Decimal(text)
    return near if Decimal(repr(near)) == exact else exact


_encoder = simplejson.JSONEncoder(ensure_ascii=False, allow_nan=False, use_decimal=True, separators=(",", ":"))
_plain = simplejson.JSONDecoder(parse_float=_fraction)
_decimal = simplejson.JSONDecoder(parse_float=Decimal)


def encode(value: Any) -> bytes:
    try:
        return _encoder.encode(value).encode()
    except (TypeError, ValueError, RecursionError) as error:
        raise InvalidError(f"the request is not JSON: {error}") from error


def decode(body: bytes, decimals: bool = False) -> Any:
    return (_decimal if decimals else _plain).decode(body.decode())
