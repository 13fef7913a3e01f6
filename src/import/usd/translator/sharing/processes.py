"""Forked copies of the translator, none of which outlives its parent."""

import ctypes
import fcntl
import os
import resource
import signal
from collections.abc import Callable
from multiprocessing.connection import Connection, Pipe

PR_SET_PDEATHSIG = 1
PIPE_BYTES = 1 << 20


def end_with_parent() -> None:
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0)


class Fork:
    """Runs `work(reports, questions)` in a copy of this process, which ends without a word if that fails."""

    def __init__(self, work: Callable[[Connection, Connection], None]) -> None:
        (self.reports, reports), (self.questions, self._questions) = Pipe(duplex=False), Pipe()
        # Past its allowance for pipes a user keeps the usual size, which only costs time.
        ctypes.CDLL(None).fcntl(reports.fileno(), fcntl.F_SETPIPE_SZ, PIPE_BYTES)
        parent = os.getpid()
        self._id = os.fork()
        if self._id == 0:
            try:
                end_with_parent()
                resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
                for stream in (1, 2):
                    os.dup2(os.open(os.devnull, os.O_WRONLY), stream)
                if os.getppid() == parent:
                    work(reports, self._questions)
            finally:
                os._exit(0)
        reports.close()  # Its end of `questions` stays open here, so it is safe to answer a child that has ended.

    def end(self) -> None:
        os.kill(self._id, signal.SIGKILL)
        os.waitpid(self._id, 0)
