"""What a studio's USD may do that the wheel does not, and that a memo must allow for."""

import functools
import hashlib
import importlib.util
import os
import pathlib
import re
import sys

import numpy
import pxr
from pxr import Ar, Plug, Sdf, Tf, Usd

from studio.python import CHOICE

OWN_FORMATS = {"usd", "usda", "usdc", "usdz"}
SETTING_OF_USD = re.compile(r"(PXR|USD[A-Z]*|AR|SDF|SDR|PCP|GF|TF|TS|VT)_")
# The plug-ins that they bring in count, and so does what each search finds.
SEARCH_PATHS = ("PXR_PLUGINPATH_NAME", "PXR_AR_DEFAULT_SEARCH_PATH")
# A host has such plug-ins, and the publisher of a set may not.
TYPE_OF_VIEWERS = re.compile(r"Hd|Hgi|Hio|UsdImaging|pxr\.Usdviewq")
# This lets assistants share a first reading under a studio's resolver or file format. It is off because a forked process
# shares its plug-ins' connections and open files with the others, which may then get each other's answers. Turn it on if
# the plug-ins keep neither those nor threads. See journal/studio-usd.md.
MAY_FORK = os.environ.get("FERRY_USD_MAY_FORK") == "1"


def _types_of(base: str) -> set[str]:
    return {kind.typeName for kind in Plug.Registry().GetAllDerivedTypes(Tf.Type.FindByName(base))}


@functools.cache
def has_resolver() -> bool:
    """If so, any name may come to mean another file, even an absolute path."""
    return bool(CHOICE and _types_of("ArResolver") - {"ArDefaultResolver"})


@functools.cache
def _foreign_formats() -> set[str]:
    return set(Sdf.FileFormat.FindAllFileFormatExtensions()) - OWN_FORMATS - {"sdf"} if CHOICE else set()


def can_fork() -> bool:
    return MAY_FORK or not (has_resolver() or _foreign_formats())


def is_file(resolved: str) -> bool:
    """A resolver may serve an asset itself, under a URI."""
    return not has_resolver() or os.path.isabs(resolved)


def can_be_stamped(resolved: str) -> bool:
    """Whether an asset's file vouches for it. A plug-in's format may read other files, of which USD says nothing."""
    return is_file(resolved) and not (CHOICE and Sdf.FileFormat.GetFileExtension(resolved).lower() in _foreign_formats())


def bind_for_good(context: Ar.ResolverContext) -> None:
    """The translator resolves some names itself, and a resolver must answer as it does for the stage."""
    if has_resolver():
        _binders.append(Ar.ResolverContextBinder(context))
        _binders[-1].__enter__()


_binders: list[Ar.ResolverContextBinder] = []


def identity() -> list[object]:
    """It differs between two installations that may read one stage differently. Equal copies on two machines share it."""
    wheels = sorted(path.name for path in pathlib.Path(pxr.__path__[0]).parent.glob("*.dist-info"))
    if not CHOICE:
        return [sys.version_info[:2], wheels, _settings()]
    plugins = sorted(_identity_of(plugin) for plugin in Plug.Registry().GetAllPlugins() if not _is_for_viewers(plugin))
    materialx = importlib.util.find_spec("MaterialX")
    return [sys.version, Usd.GetVersion(), numpy.__version__, materialx and _version_of(materialx.origin or ""), plugins, wheels, _settings()]


def _settings() -> list[object]:
    """Any USD obeys these, the wheel's too. A plug-in may define settings of any name, and a file may have more."""
    names = (name for name in os.environ if name.isascii() and name not in SEARCH_PATHS)
    settings: list[object] = [(name, os.environ[name]) for name in sorted(names) if SETTING_OF_USD.match(name) or Tf.GetEnvSetting(name) is not None]
    file = pathlib.Path(os.environ.get("PIXAR_TF_ENV_SETTING_FILE", ""))
    return [*settings, file.read_text(errors="replace") if file.is_file() and os.access(file, os.R_OK) else ""]


def _is_for_viewers(plugin: Plug.Plugin) -> bool:
    bases = [base for kind in plugin.metadata.get("Types", {}).values() for base in kind.get("bases", [""])]
    return list(plugin.metadata) == ["Types"] and all(map(TYPE_OF_VIEWERS.match, bases))


def _identity_of(plugin: Plug.Plugin) -> str:
    """A schema's file has the fallback of each attribute."""
    schema = pathlib.Path(plugin.resourcePath, "generatedSchema.usda")
    fallbacks = hashlib.sha256(schema.read_bytes()).hexdigest() if schema.is_file() else ""
    return f"{plugin.name} {plugin.metadata} {_version_of(plugin.path)} {fallbacks}"


def _version_of(path: str) -> tuple[int, int] | None:
    return ((status := os.stat(path)).st_size, status.st_mtime_ns) if os.path.isfile(path) else None
