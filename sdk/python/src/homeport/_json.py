"""JSON that changes no number, so that a document can be read, edited and saved again.

The module json cannot write a number with a given text. So a Decimal crosses it as a string that begins with a random
mark, which no document can have been written to contain.
"""

import json
import re
import secrets
from decimal import Decimal
from typing import Any

from .errors import InvalidError, TooLargeError

_MARK = secrets.token_hex(16)
_MARKED = re.compile(f'"{_MARK}([^"]+)"')
_SAFE_LENGTH = 16  # of a fraction that has 15 digits at most


def _fraction(text: str) -> float | Decimal:
    """Return a float, unless that would be written back as another number. It keeps any 15 digits."""
    if len(text) <= _SAFE_LENGTH and "e" not in text and "E" not in text:
        return float(text)
    near, exact = float(text), Decimal(text)
    return near if Decimal(repr(near)) == exact else exact


def _mark(value: object) -> str:
    if isinstance(value, Decimal) and value.is_finite():
        return f"{_MARK}{value}"
    raise TypeError(f"{value!r:.50} has no JSON form")


_encoder = json.JSONEncoder(ensure_ascii=False, allow_nan=False, default=_mark, separators=(",", ":"))
_floats = json.JSONDecoder()
_exact = json.JSONDecoder(parse_float=_fraction)
_decimal = json.JSONDecoder(parse_float=Decimal)


# A text's shape has "0" for each byte that a number may have, but "e" for an exponent's, and "," for what may end one.
_SHAPES = {"0": b"0123456789.+-", "e": b"eE", ",": b",]} \t\r\n"}
_TO_SHAPE = "".join(next((s for s, fits in _SHAPES.items() if byte in fits), "x") for byte in range(256)).encode()
_LONG_NUMBER = b"0" * (_SAFE_LENGTH + 1) + b","
_EXPONENT = re.compile(rb"e0+,")


def _decoder_for(body: bytes) -> json.JSONDecoder:
    """Spare each fraction a call of _fraction, if none is long or has an exponent. A string may only look like one."""
    shape = body.translate(_TO_SHAPE) + b","
    return _exact if _LONG_NUMBER in shape or _EXPONENT.search(shape) else _floats


def encode(value: Any) -> bytes:
    try:
        return _MARKED.sub(r"\1", _encoder.encode(value)).encode()
    except (TypeError, ValueError, RecursionError) as error:
        raise InvalidError(f"the request is not JSON: {error}") from error


def decode(body: bytes, decimals: bool = False) -> Any:
    try:
        return (_decimal if decimals else _decoder_for(body)).decode(body.decode())
    except (ValueError, ArithmeticError, RecursionError) as error:
        raise TooLargeError(f"a document is nested too deep for Python, or has too long a number: {error}") from error
