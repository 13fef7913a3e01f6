"""A stage that is never in memory whole."""

import os
import re

from pxr import Pcp, Sdf, Usd, UsdUtils

from composition.materialx_layers import MaterialXLayers
from composition.variants import VariantChoices
from stream import StageError, blaming

# After one of these errors, some of the stage is missing. The others leave out only a faulty opinion.
FATAL_ERRORS = {
    Pcp.ErrorType_ArcCapacityExceeded,
    Pcp.ErrorType_ArcCycle,
    Pcp.ErrorType_ArcNamespaceDepthCapacityExceeded,
    Pcp.ErrorType_IndexCapacityExceeded,
    Pcp.ErrorType_InvalidAssetPath,
    Pcp.ErrorType_InvalidPrimPath,
    Pcp.ErrorType_InvalidSublayerPath,
    Pcp.ErrorType_SublayerCycle,
    Pcp.ErrorType_UnresolvedPrimPath,
    Pcp.ErrorType_VariableExpressionError,
}
ACTIVE_PRIMS = Usd.TraverseInstanceProxies(Usd.PrimIsActive)


def resident_bytes():
    with open("/proc/self/statm") as counts:
        return int(counts.read().split()[1]) * os.sysconf("SC_PAGE_SIZE")


class Stage:
    """Payloads are loaded as they are needed, and those that have been read are unloaded when memory runs
    short. Nothing that the translator writes may depend on which are loaded.

    Whatever is loaded has its variants chosen and its MaterialX files composed, and lacks no layer.
    """

    def __init__(self, request, stream):
        self._stream = stream
        self._memory = request.memory
        self._diagnostics = UsdUtils.CoalescingDiagnosticDelegate()
        self._materialx = MaterialXLayers()
        self._finished = []  # The payloads that may be unloaded.
        self._needed = set()  # Paths that are referred to from elsewhere, and their ancestors.
        self._complete_prototypes = set()
        self.variants = VariantChoices(request.variants)
        self.folder = os.path.dirname(os.path.abspath(request.file))
        with blaming("cannot be opened"):
            self.usd = Usd.Stage.Open(os.path.abspath(request.file), Usd.Stage.LoadNone)
        self._settle(Sdf.Path.absoluteRootPath)
        self._resident_after_unloading = resident_bytes()

    def load(self, prim):
        """Loads a prim's own payload, and returns the prim as it then is."""
        return prim if prim.IsLoaded() else self._load(prim.GetPath(), Usd.LoadWithoutDescendants)

    def load_whole(self, prim):
        """Loads every payload at or under a prim, and returns the prim as it then is."""
        shared = prim.GetPrototype().GetPath() if prim.IsInstance() else None
        if prim.IsLoaded() and shared in self._complete_prototypes:
            return prim
        if not prim.IsLoaded() or not all(inner.IsLoaded() for inner in Usd.PrimRange(prim, ACTIVE_PRIMS)):
            return self._load(prim.GetPath(), Usd.LoadWithDescendants)
        if shared:
            self._complete_prototypes.add(shared)
        return prim

    def find(self, path, needed_by=None):
        """The prim at a path, with the payloads above it loaded. It is invalid if there is none.

        If another prim needs it, it stays loaded for as long as that one does.
        """
        prim = self.usd.GetPseudoRoot()
        for prefix in path.GetPrimPath().GetPrefixes():
            prim = self.usd.GetPrimAtPath(prefix)
            if not prim:
                break
            if not prim.IsLoaded():
                prim = self.load_whole(prim) if prim.IsInstanceable() else self.load(prim)
                self._finished.append(prefix)
            if needed_by and not needed_by.HasPrefix(prefix):
                self._needed.add(prefix)
        return prim

    def finish(self, path):
        """Says that no prim at or under a path is in use any more."""
        self._finished.append(path)
        self.unload_if_short_of_memory(path)

    def unload_if_short_of_memory(self, in_use):
        """The payloads above the path `in_use` stay."""
        # If the stage is large even without payloads, unloading each at once would only cost time.
        if resident_bytes() < max(self._memory, self._resident_after_unloading + self._memory // 16):
            return
        above = set(in_use.GetParentPath().GetPrefixes())
        paths = [path for path in self._finished if path not in self._needed and path not in above]
        self.usd.LoadAndUnload([], Sdf.Path.RemoveDescendentPaths(paths))
        self._finished.clear()
        self._complete_prototypes.clear()
        self._resident_after_unloading = min(resident_bytes(), self._resident_after_unloading + self._memory)

    def relative_name(self, path):
        """A name for a file that does not depend on where the stage's folder is."""
        return os.path.relpath(path, self.folder)

    def _load(self, path, policy):
        with blaming(path):
            self.usd.Load(path, policy)
        self._settle(path)
        return self.usd.GetPrimAtPath(path)

    def _settle(self, path):
        with blaming(path):
            self.variants.apply_under(self.usd.GetPrimAtPath(path), self._stream)
            # Listing the errors visits every prim, so it is done only if USD has complained.
            if not self._diagnostics.TakeUncoalescedDiagnostics():
                return
            self._materialx.stand_in_for_files(self.usd)
            self._diagnostics.TakeUncoalescedDiagnostics()
        for place, text, is_fatal in sorted(map(self._explain, self.usd.GetCompositionErrors())):
            if is_fatal:
                raise StageError(f"{place}: {text}")
            self._stream.warn(place, text)

    def _explain(self, error):
        text = re.sub(r":SDF_FORMAT_ARGS:[^@]*", "", " ".join(str(error).split()))
        return str(error.rootSite.path or "/"), text.rstrip("."), error.errorType in FATAL_ERRORS
