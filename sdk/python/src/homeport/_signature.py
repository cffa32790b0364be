"""Makes `help` show a method as its caller sees it, and not as the plan that it is made from."""

import functools
import inspect
from collections.abc import Callable
from typing import Any, TypeVar, get_args, get_type_hints

F = TypeVar("F", bound=Callable[..., Any])


class _Unset:
    def __repr__(self) -> str:
        return "..."


def described(method: F, make: Callable[..., Any], iterator: Any = None) -> F:
    """Give a method its plan's name and words, each of its options, and what it returns or the iterator yields."""
    plan = inspect.signature(make)
    *named, options = plan.parameters.values()
    for name, kind in get_type_hints(get_args(options.annotation)[0]).items():
        named.append(inspect.Parameter(name, inspect.Parameter.KEYWORD_ONLY, default=_Unset(), annotation=kind))
    steps, _, result = get_args(plan.return_annotation)
    if iterator is not None:
        emit = get_args(steps)[-1]
        result = iterator[get_args(emit)[0]]
    functools.update_wrapper(method, make)
    vars(method)["__signature__"] = plan.replace(parameters=named, return_annotation=result)
    return method
