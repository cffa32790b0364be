"""Reads and writes JSON of any depth. The module json is far quicker, but recurses, and a node takes 10,000 levels."""

import json
import re
from collections.abc import Callable, Iterator
from typing import Any

_TOKEN = re.compile(r'"[^"\\]*(?:\\.[^"\\]*)*"|[^\s,:\[\]{}]+|[\[\]{}]')
_CONTAINERS = (dict, list, tuple)


def decode(text: str, scalar: Callable[[str], Any]) -> Any:
    """Return the value of a text that a node has checked. `scalar` reads each value that holds no others."""
    root: list[Any] = []
    path: list[Any] = [root]
    name = None  # of the member whose value comes next
    for token in _TOKEN.findall(text):
        holder = path[-1]
        if token in ("]", "}"):
            if holder is root:
                raise ValueError("a bracket closes nothing")
            path.pop()
            continue
        if isinstance(holder, dict) and name is None:
            name = json.loads(token)
            continue
        value = [] if token == "[" else {} if token == "{" else scalar(token)
        if isinstance(holder, dict):
            holder[name] = value
            name = None
        else:
            holder.append(value)
        if token in ("[", "{"):
            path.append(value)
    if len(path) != 1 or len(root) != 1:
        raise ValueError("it is not one whole value")
    return root[0]


def encode(root: Any, scalar: Callable[[Any], str]) -> str:
    """Return the JSON of a value. `scalar` writes each value that holds no others."""
    parts: list[str] = []
    # For each container that is being written, by its id: its members that are left, and its closing bracket.
    path: dict[int, tuple[Iterator[tuple[str, Any]], str]] = {0: (iter([("", root)]), "")}
    while path:
        members, bracket = path[next(reversed(path))]
        for before, value in members:
            parts.append(before)
            if not isinstance(value, _CONTAINERS):
                parts.append(scalar(value))
                continue
            if id(value) in path:
                raise ValueError("it holds itself")
            opening, closing = ("{", "}") if isinstance(value, dict) else ("[", "]")
            parts.append(opening)
            path[id(value)] = _members(value, scalar), closing
            break
        else:
            parts.append(bracket)
            path.popitem()
    return "".join(parts)


def _members(container: Any, scalar: Callable[[Any], str]) -> Iterator[tuple[str, Any]]:
    """Yield each value, with the text that comes before it."""
    for at, item in enumerate(container):
        comma = "," if at else ""
        if not isinstance(container, dict):
            yield comma, item
        else:
            yield f"{comma}{scalar(check_key(item))}:", container[item]


def check_key(key: object) -> str:
    if not isinstance(key, str):
        raise TypeError(f"the key {key!r:.50} is not a string, and would be read back as one")
    return key
