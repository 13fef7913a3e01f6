"""A trial runs a build's programs in an empty folder, and returns counts by name."""

import pathlib
import subprocess
from collections.abc import Callable

Counts = dict[str, float]
Trial = Callable[[pathlib.Path, pathlib.Path], Counts]


def run(*command: object, folder: pathlib.Path) -> str:
    """Returns its output, or raises CalledProcessError."""
    words = [str(word) for word in command]
    return subprocess.run(words, cwd=folder, capture_output=True, text=True, check=True).stdout


def make_harbor(ferry: pathlib.Path, folder: pathlib.Path, size: str) -> None:
    run(ferry, "generate", "harbor", "--size", size, "--threads", 1, "-o", "harbor", folder=folder)
