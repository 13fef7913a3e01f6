"""Finds a source that uses a local function or constant of another source in its unit (cmake/layers.cmake).

The compiler accepts that, and the local name may silently hide the function that the source meant to call.
"""

import pathlib
import re
import subprocess
from collections.abc import Iterator

USES_OF_LOCALS = (
    r'match declRefExpr(isExpansionInFileMatching("\.cpp$"), to(namedDecl(anyOf(functionDecl(), varDecl()),'
    ' hasDeclContext(namespaceDecl(isAnonymous()))).bind("local")))'
)
BINDING = re.compile(r'^(\S+?):(\d+):\d+: note: "(local|root)" binds here', re.MULTILINE)


def borrowed_locals(build: pathlib.Path, unit: pathlib.Path) -> Iterator[str]:
    command = ["clang-query", "-p", str(build), "--extra-arg=-w", "-c", USES_OF_LOCALS, str(unit)]
    found = subprocess.run(command, capture_output=True, text=True, errors="replace", check=True).stdout
    for match in found.split("\nMatch #"):
        places = {name: (file, line) for file, line, name in BINDING.findall(match)}
        if places and places["local"][0] != places["root"][0] and places["local"][0].endswith(".cpp"):
            yield f"{':'.join(places['root'])}: uses the local name at {':'.join(places['local'])}; rename that"
