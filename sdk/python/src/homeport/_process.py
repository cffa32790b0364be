"""Tells a forked child from its parent, whose sockets, locks and threads it must not use."""

import os
import threading


class Process:
    """Stands for one process. Its lock guards what the threads of all its clients share, and is never held long."""

    def __init__(self) -> None:
        self.pid = os.getpid()
        self.lock = threading.RLock()  # A signal's handler may use a client in the middle of a call.


_by_pid: dict[int, Process] = {}

if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_by_pid.clear)  # A descendant may be given the id of a process that has ended.


def current() -> Process:
    """Return this process. It goes by the id, since a fork that is made from C runs no hook."""
    pid = os.getpid()
    return _by_pid.get(pid) or _by_pid.setdefault(pid, Process())
