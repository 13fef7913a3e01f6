"""A stage that is never in memory whole."""

import os
import re

from pxr import Pcp, Sdf, Usd, UsdShade, UsdSkel, UsdUtils

from composition.materialx_layers import MaterialXLayers
from composition.memory import MemoryLimit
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
SMALLEST_BATCH, LARGEST_BATCH = 16, 1024
ACTIVE_PRIMS = Usd.TraverseInstanceProxies(Usd.PrimIsActive)


def _asset_of(instance):
    return (
        instance.GetPrototype().GetPath(),
        instance.GetMetadata("payload"),
        instance.GetMetadata("variantSelection"),
    )


class Stage:
    """Payloads are loaded as they are needed, and those that have been read are unloaded when memory runs
    short. Nothing that the translator writes may depend on which are loaded.

    Whatever is loaded has its variants chosen and its MaterialX files composed, and lacks no layer.
    """

    def __init__(self, request, stream):
        self._stream = stream
        self._memory = MemoryLimit(request.memory)
        self._diagnostics = UsdUtils.CoalescingDiagnosticDelegate()
        self._materialx = MaterialXLayers()
        self._finished = []  # The payloads that may be unloaded.
        self._needed = set()  # Paths that are referred to from elsewhere, and their ancestors.
        self._complete_prototypes = set()
        self._batch_size = SMALLEST_BATCH
        self._complainers = set()
        self.variants = VariantChoices(request.variants)
        self.folder = os.path.dirname(os.path.abspath(request.file))
        with blaming("cannot be opened"):
            self.usd = Usd.Stage.Open(os.path.abspath(request.file), Usd.Stage.LoadNone)
        self._settle([Sdf.Path.absoluteRootPath])
        self._memory.give_back_what_is_free()

    def load(self, prim):
        """Loads a prim's own payload, and returns the prim as it then is. An instance, a material and the
        root of skeletons are of use only whole, so the payloads under those are loaded too."""
        if not prim.IsLoaded() and not prim.IsInstanceable():
            prim = self._load([prim.GetPath()], Usd.LoadWithoutDescendants)
        is_unit = prim.IsInstanceable() or prim.IsA(UsdShade.Material) or prim.IsA(UsdSkel.Root)
        return self.load_whole(prim) if is_unit else prim

    def load_whole(self, prim):
        """Loads every payload at or under a prim, and returns the prim as it then is."""
        shared = prim.GetPrototype().GetPath() if prim.IsInstance() else None
        if prim.IsLoaded() and shared in self._complete_prototypes:
            return prim
        if not prim.IsLoaded() or not all(inner.IsLoaded() for inner in Usd.PrimRange(prim, ACTIVE_PRIMS)):
            return self._load([prim.GetPath(), *self._later_copies_of(prim)], Usd.LoadWithDescendants)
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
                self._finished.append(prefix)
            prim = self.load(prim)
            if needed_by and not needed_by.HasPrefix(prefix):
                self._needed.add(prefix)
        return prim

    def finish(self, path):
        """Says that no prim at or under a path is in use any more."""
        self._finished.append(path)
        self.unload_if_short_of_memory(path)

    def unload_if_short_of_memory(self, in_use):
        """The payloads above the path `in_use` stay."""
        if not self._memory.is_exceeded():
            return
        above = set(in_use.GetParentPath().GetPrefixes())
        paths = [path for path in self._finished if path not in self._needed and path not in above]
        self.usd.LoadAndUnload([], Sdf.Path.RemoveDescendentPaths(paths))
        self._diagnostics.TakeUncoalescedDiagnostics()  # Any errors of composition have been told.
        self._finished.clear()
        self._complete_prototypes.clear()
        self._batch_size = max(self._batch_size // 4, SMALLEST_BATCH)
        self._memory.give_back_what_is_free()

    def report_complaints(self, place):
        """Passes on what USD has said while values were read, once for each of its functions."""
        for complaint in self._diagnostics.TakeUncoalescedDiagnostics():
            text = " ".join(complaint.commentary.split())
            if "clip layer" in text:  # Value clips are opened only when they are read.
                raise StageError(f"{place}: {text}")
            if complaint.sourceFunction not in self._complainers:
                self._complainers.add(complaint.sourceFunction)
                self._stream.warn(place, f"USD says: {text}")

    def relative_name(self, path):
        """A name for a file that does not depend on where the stage's folder is."""
        return os.path.relpath(path, self.folder)

    def _later_copies_of(self, prim):
        """Nearby siblings that are instances of the same asset, and so take no more memory to load too.
        USD takes about as long to load all of them at once as to load one."""
        if not prim.IsInstanceable():
            return []
        asset, copies, sibling = _asset_of(prim), [], prim
        for _ in range(self._batch_size):
            sibling = sibling.GetFilteredNextSibling(ACTIVE_PRIMS)
            if not sibling:
                break
            if sibling.IsInstanceable() and _asset_of(sibling) == asset:
                copies.append(sibling.GetPath())
        wanted = 2 * self._batch_size if copies else self._batch_size // 2
        self._batch_size = min(max(wanted, SMALLEST_BATCH), LARGEST_BATCH)
        self._finished += copies
        return copies

    def _load(self, paths, policy):
        """Returns the first prim."""
        self.report_complaints(paths[0])
        with blaming(paths[0]):
            self.usd.LoadAndUnload(paths, [], policy)
        self._settle(paths)
        return self.usd.GetPrimAtPath(paths[0])

    def _settle(self, paths):
        with blaming(paths[0]):
            for path in paths:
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
