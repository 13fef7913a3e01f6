"""Checks the rules that a machine can check. `./run lint` installs and builds what this needs."""

import argparse
import concurrent.futures
import json
import os
import pathlib
import re
import subprocess
import sys
import time
from collections.abc import Iterator

from check_control_flow import check_control_flow
from check_layers import check_layers
from check_names import repeated_names
from check_units import borrowed_locals

TOOLS = pathlib.Path(__file__).resolve().parent
WHEELS = pathlib.Path(os.environ.get("FERRY_WHEELS", TOOLS.parent / "build/wheels")).resolve()
MAX_LINES = 600
MAX_LINES_OF_WHOLE_FILES = {"hosts/blender/ferry_render.py": 650}  # Users install it as one file, so it cannot be split.
CODE_FOLDERS = ("src", "tests", "bench", "tools", "deploy", "python", "examples", "hosts")
JOBS = int(os.environ.get("FERRY_JOBS", len(os.sched_getaffinity(0))))

# glibc picks these by CPU, and changes them between versions, so their last bits vary.
INEXACT_FUNCTION = re.compile(
    r"(__)?c?(a?(sin|cos|tan)h?|sincos|atan2|exp(2|10|m1)?|log(2|10|1p)?|pow|cbrt|hypot"
    r"|erfc?|[lt]gamma|[jy][01n])[fl]?(_r|_finite)?|cabs[fl]?|carg[fl]?|csqrt[fl]?"
)


def code_files(root, *suffixes):
    paths = (path for folder in CODE_FOLDERS for path in (root / folder).rglob("*"))
    ours = (path for path in paths if "node_modules" not in path.parts)
    return sorted(path.relative_to(root) for path in ours if path.suffix in suffixes)


def complaints(root, commands):
    """Runs the commands, several at once, and yields what those that fail say."""

    def run(command):
        return subprocess.run(command, cwd=root, capture_output=True, text=True, errors="replace")

    with concurrent.futures.ThreadPoolExecutor(JOBS) as pool:
        for result in pool.map(run, commands):
            if result.returncode != 0:
                yield (result.stdout or result.stderr).strip()


def check_format(root):
    command = ["clang-format", "--dry-run", "--Werror", "--ferror-limit=1"]
    return complaints(root, ([*command, path] for path in code_files(root, ".h", ".cpp")))


def check_length(root):
    for path in code_files(root, ".h", ".cpp", ".py", ".sh", ".proto"):
        lines = len((root / path).read_text().splitlines())
        if lines > (most := MAX_LINES_OF_WHOLE_FILES.get(str(path), MAX_LINES)):
            yield f"{path}: has {lines} lines, and may have {most}; split it by concept"


def check_names(root: pathlib.Path) -> Iterator[str]:
    return repeated_names(root, code_files(root, ".h", ".cpp"))


def check_libm(root):
    libraries = sorted(root.glob("build/src/*/libferry_*.a"))
    if not libraries:
        yield "build/ holds no libraries to check"
    built = {library.parent.name for library in libraries}
    for layer in sorted(root.glob("src/*/CMakeLists.txt")):
        if layer.parent.name not in built:
            yield f"src/{layer.parent.name} has not been built, so it cannot be checked"
    for library in libraries:
        command = ["nm", "--undefined-only", "--print-file-name", library.relative_to(root)]
        for line in subprocess.check_output(command, cwd=root, text=True).splitlines():
            place, symbol = line.split()[0], line.split()[-1]
            if INEXACT_FUNCTION.fullmatch(symbol):
                yield f"{place} calls {symbol}, whose bits vary by CPU; use base/math/elementary.h"


def check_planted(root):
    patches = sorted(root.glob("tests/planted/*.patch"))
    return complaints(root, (["git", "apply", "--check", "--verbose", patch] for patch in patches))


def check_scripts(root):
    shell = [path for path in ("run", ".ci/run") if (root / path).exists()]
    commands = [["shellcheck", "-x", path] for path in shell + code_files(root, ".sh")]
    commands += [["pyflakes3", path] for path in code_files(root, ".py")]
    return complaints(root, commands)


def newer_python(root: pathlib.Path) -> list[pathlib.Path]:
    older = (TOOLS / "older_python.txt").read_text().splitlines()
    return [path for path in code_files(root, ".py") if str(path) not in older]


def check_ruff(root: pathlib.Path) -> Iterator[str]:
    command = [WHEELS / "lint/bin/ruff", "check", "--no-cache", "--config", TOOLS / "ruff.toml"]
    return complaints(root, ([*command, path] for path in newer_python(root)))


def check_types(root: pathlib.Path) -> Iterator[str]:
    """Each file is checked by itself, since the folders of scripts repeat each other's names."""
    command = [WHEELS / "lint/bin/mypy", "--config-file", TOOLS / "mypy.ini"]
    sources = [path for path in newer_python(root) if path.parts[0] != "tests"]
    # A tool's own folder comes first, as it does when the tool runs. The translator has a `studio` too.
    search_paths = [f"MYPYPATH={path.parent if path.parts[0] == 'tools' else ''}" for path in sources]
    return complaints(root, (["env", search, *command, path] for search, path in zip(search_paths, sources, strict=True)))


def check_javascript(root: pathlib.Path) -> Iterator[str]:
    eslint = TOOLS / "eslint"
    command = [eslint / "node_modules/.bin/eslint", "--config", eslint / "eslint.config.js"]
    return complaints(root, [[*command, "src"]])


def compiled_files(root: pathlib.Path) -> set[pathlib.Path]:
    database = json.loads((root / "build/compile_commands.json").read_text())
    return {pathlib.Path(entry["file"]).resolve() for entry in database}


def units_of(root: pathlib.Path) -> list[pathlib.Path]:
    """Each unit includes several sources (cmake/layers.cmake)."""
    return sorted(path for path in compiled_files(root) if path.parent == root / "build/units")


def check_units(root: pathlib.Path) -> Iterator[str]:
    with concurrent.futures.ThreadPoolExecutor(JOBS) as pool:
        for faults in pool.map(lambda unit: sorted(set(borrowed_locals(root / "build", unit))), units_of(root)):
            yield from faults


def check_tidy(root):
    compiled = compiled_files(root)
    sources = units_of(root) + [path for path in code_files(root, ".cpp") if root / path in compiled]
    if not sources:
        yield "build/compile_commands.json lists none of the sources"
    # Warnings are for the compilers to give.
    command = ["clang-tidy", "--quiet", "--extra-arg=-w", "-p"]
    commands = [[*command, "build", path] for path in sources]
    if (hydra := root / "build-hydra/compile_commands.json").exists():  # `./run hydra` makes it.
        commands += ([*command, hydra.parent, entry["file"]] for entry in json.loads(hydra.read_text()))
    # A fault in a header is told by every file that includes it.
    yield from dict.fromkeys(complaints(root, commands))


CHECKS = {
    "layers": check_layers,
    "control": check_control_flow,
    "length": check_length,
    "names": check_names,
    "libm": check_libm,
    "format": check_format,
    "planted": check_planted,
    "scripts": check_scripts,
    "ruff": check_ruff,
    "types": check_types,
    "javascript": check_javascript,
    "units": check_units,
    "tidy": check_tidy,
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checks", nargs="*", help=f"of {', '.join(CHECKS)} (default: all)")
    parser.add_argument("--without", nargs="+", default=(), choices=CHECKS, metavar="CHECK", help="leave these out")
    parser.add_argument("--root", type=pathlib.Path, default=pathlib.Path(__file__).parent.parent)
    arguments = parser.parse_args()
    if unknown := set(arguments.checks) - set(CHECKS):
        parser.error(f"there is no check named {unknown.pop()}")

    failed = False
    for name in arguments.checks or CHECKS:
        if name in arguments.without:
            continue
        start = time.monotonic()
        faults = list(CHECKS[name](arguments.root.resolve()))
        verdict = f"{name}: {'FAILED' if faults else 'ok'} ({time.monotonic() - start:.0f} s)"
        print(*faults, verdict, sep="\n", flush=True)
        failed = failed or bool(faults)
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
