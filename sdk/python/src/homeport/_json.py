"""JSON that changes no value, so that any document can be read, edited and saved again.

The module json cannot write a number with a given text. So a Decimal crosses it as a string that begins with a random
mark, which no document can have been written to contain.
"""

import json
import re
import secrets
from dataclasses import dataclass
from decimal import Decimal
from typing import Any

from . import _deep_json
from .errors import InvalidError, UnavailableError

_MARK = secrets.token_hex(16)
_MARKED = re.compile(f'"{_MARK}([^"]+)"')
_SAFE_LENGTH = 16  # of a fraction that has 15 digits at most
_NUMERAL = re.compile(r"-?(0|[1-9][0-9]*)(\.[0-9]+)?([eE][+-]?[0-9]+)?")
# The end of a key that json may have made of a number, a bool or None.
_COERCED_KEY = re.compile(r'":(?<=[0-9el]":)(?:(?<=[0-9]":)|(?<="true":)|(?<="false":)|(?<="null":))')


@dataclass(frozen=True, slots=True)
class Numeral:
    """A JSON number that is kept as its text. The client reads one only if its exponent is too large for a Decimal."""

    text: str

    def __post_init__(self) -> None:
        if not _NUMERAL.fullmatch(self.text):
            raise InvalidError(f"{self.text:.50} is not a JSON number")


def _fraction(text: str) -> float | Decimal:
    """Return a float, unless that would be written back as another number. It keeps any 15 digits."""
    if len(text) <= _SAFE_LENGTH and "e" not in text and "E" not in text:
        return float(text)
    near, exact = float(text), Decimal(text)
    return near if Decimal(repr(near)) == exact else exact


def _mark(value: object) -> str:
    if isinstance(value, Decimal) and value.is_finite():
        return f"{_MARK}{value}"
    if isinstance(value, Numeral):
        return _MARK + value.text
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


def _write_scalar(value: Any) -> str:
    try:
        return _encoder.encode(value)
    except ValueError:
        if not isinstance(value, int):
            raise
        return str(Decimal(value))  # Python prints no integer of over 4,300 digits.


def _read_scalar(text: str, decimals: bool) -> Any:
    try:
        return (_decimal if decimals else _exact).decode(text)
    except ArithmeticError:
        return Numeral(text)
    except ValueError:
        if not _NUMERAL.fullmatch(text):
            raise
        return Decimal(text)  # Nor does it read such an integer.


def _check_keys(root: Any) -> None:
    left = [root]
    while left:
        value = left.pop()
        if isinstance(value, dict):
            for key in value:
                _deep_json.check_key(key)
            left.extend(value.values())
        elif isinstance(value, list | tuple):
            left.extend(value)


def _text(value: Any) -> str:
    try:
        text = _encoder.encode(value)
    except (ValueError, RecursionError):
        return _deep_json.encode(value, _write_scalar)
    if _COERCED_KEY.search(text):
        _check_keys(value)
    return text


def encode(value: Any) -> bytes:
    """Return a value's JSON, or raise InvalidError if any part of it has none."""
    try:
        text = _MARKED.sub(r"\1", _text(value))
    except (TypeError, ValueError) as error:
        raise InvalidError(f"the request is not JSON: {error}") from error
    return text.encode(errors="backslashreplace")  # Half of a surrogate pair has no UTF-8, but JSON can escape it.


def decode(body: bytes, decimals: bool = False) -> Any:
    try:
        text = body.decode()
        try:
            return (_decimal if decimals else _decoder_for(body)).decode(text)
        except json.JSONDecodeError:
            raise
        except (ValueError, ArithmeticError, RecursionError):
            return _deep_json.decode(text, lambda scalar: _read_scalar(scalar, decimals))
    except ValueError as error:
        raise UnavailableError(f"the answer is not JSON: {error}") from error
