"""A stage that is never in memory whole."""

import contextlib
import operator
import os
import re
from collections.abc import Iterator

from pxr import Ar, Pcp, Sdf, Usd, UsdShade, UsdSkel, UsdUtils

from composition.arcs import ArcMender
from composition.borrowing import Lenders, compose_again, lacks_a_loan, load_if_inactive, open_instances_that_lend
from composition.changes import check_read, note_complaint, note_resolution, note_searches, note_stage, report_files
from composition.clips import missing_clip
from composition.distinct import ACTIVE_PRIMS, distinct_prims
from composition.names import Names
from composition.lost_layers import LostLayers
from composition.materialx_layers import MaterialXLayers
from composition.memory import MemoryLimit
from composition.nodes import own_nodes
from composition.old_rigs import apply_missing_skel_bindings
from composition.overlays import exact_values_of, open_stage
from composition.packages import Packages
from composition.prim_types import TypeTest
from composition.sources import Sources
from composition.stamps import watch_way_to
from composition.variants import VariantChoices
from findings import Findings
from stream import StageError, blaming
from studio.plugins import bind_for_good

# After one of these errors, some of the stage is missing. The others leave out only a faulty opinion.
FATAL_ERRORS = {
    Pcp.ErrorType_ArcCapacityExceeded,
    Pcp.ErrorType_ArcCycle,
    Pcp.ErrorType_ArcNamespaceDepthCapacityExceeded,
    Pcp.ErrorType_ArcPermissionDenied,
    Pcp.ErrorType_IndexCapacityExceeded,
    Pcp.ErrorType_InvalidAssetPath,
    Pcp.ErrorType_InvalidPrimPath,
    Pcp.ErrorType_InvalidSublayerPath,
    Pcp.ErrorType_InvalidVariantSelection,
    Pcp.ErrorType_SublayerCycle,
    Pcp.ErrorType_UnresolvedPrimPath,
    Pcp.ErrorType_VariableExpressionError,
}
LOST_CLIP = re.compile("Unable to open clip layer")
FAULT_OF_CLIPS = re.compile("clip layer|clip manifest|Invalid clips")
SMALLEST_BATCH, LARGEST_BATCH = 16, 1024
MOST_IDLE_PAYLOADS = 256  # USD takes longer to load a payload, the more are loaded.
IS_ANIMATED = operator.attrgetter("is_animated")
is_used_whole = TypeTest(UsdShade.Material, UsdSkel.Root)


def _asset_of(instance):
    return (
        instance.GetPrototype().GetPath(),
        instance.GetMetadata("payload"),
        instance.GetMetadata("variantSelection"),
    )


def _absolute(file):
    """USD drops a `..` with the name before it, which is wrong if that is a link."""
    before, dots, after = file.rpartition("/../")
    return os.path.abspath(f"{os.path.realpath(before + dots).rstrip('/')}/{after}" if dots else file)


def _text_of(complaint):
    return " ".join(complaint.commentary.split())


class UnreadablePayload(StageError):
    """It has been unloaded again, so the rest of the stage can still be read."""


class Stage:
    """Payloads are loaded as they are needed, and those that have been read are unloaded when memory runs
    short or many have gathered. Nothing that the translator writes may depend on which are loaded.

    Whatever is loaded has its variants chosen and its MaterialX files composed, and what layers it lacks are
    in `lost_layers`.
    """

    def __init__(self, request, stream):
        self._stream = stream
        self.memory = MemoryLimit(request.memory)
        self._diagnostics = UsdUtils.CoalescingDiagnosticDelegate()
        self._materialx = MaterialXLayers()
        self._arcs = ArcMender(self._materialx)
        self._finished = []  # The payloads that may be unloaded when memory runs short.
        self._idle = []  # Those that are also unloaded when there are many of them.
        self._needed = set()  # Paths that are referred to from elsewhere, and their ancestors.
        self._complete_prototypes = {}  # Each has the findings of all that is in it.
        self._found = {}  # What `find` has loaded and searched for since anything was last unloaded, with the findings.
        self._batch_size = SMALLEST_BATCH
        self._complainers = set()
        self._borrowing: set[Sdf.Path] = set()  # The prims whose lenders are being loaded.
        self._troubled: set[Sdf.Path] = set()  # Something was said as these were loaded, and only to whoever loaded them.
        self.lost_layers = LostLayers(stream)
        self.notebook = stream.notebook
        self.variants = VariantChoices(request.variants, self.notebook)
        self.packages = Packages()
        self.names = Names(self.notebook)
        self.instances_in_use = set()  # The paths of those whose own properties are targets.
        with blaming("cannot be opened"):
            watch_way_to(file := _absolute(request.file))
            self.usd = open_stage(file)
        note_stage(self.usd.GetRootLayer())
        if exact_values := exact_values_of(self.usd):
            stream.write("exact_values", text=exact_values)
        bind_for_good(self.usd.GetPathResolverContext())
        self.time = Usd.TimeCode(self.usd.GetStartTimeCode() if request.frame is None else request.frame)
        self._sources = Sources(self.usd, self.time.GetValue(), self._materialx, request.lists_units or bool(request.scratch))
        self.check_files()
        self._settle([Sdf.Path.absoluteRootPath])
        self.lenders = Lenders(self.usd)
        self._choose_named_variants()
        self.memory.give_back_what_is_free()

    @property
    def findings(self) -> Findings:
        """Those of what is being read."""
        return self.notebook.levels[-1]

    @property
    def is_animated(self) -> bool:
        """Whether any prim that has been used so far, in any unit, may differ at another time."""
        return any(map(IS_ANIMATED, self.notebook.levels))

    def note_sources(self, prim: Usd.Prim) -> None:
        """`load` does this. It is for a prim that is looked at and then left."""
        self._sources.note(prim, self.findings)
        self.variants.note_offers(prim)
        if self._troubled and prim.GetPath() in self._troubled:
            self.findings.is_fickle = True

    def files_of(self, layer: Sdf.Layer) -> set[str]:
        return self._sources.files_of(layer)

    def load(self, prim):
        """Loads a prim's own payload, and returns the prim as it then is. An instance, a material and the
        root of skeletons are of use only whole, so the payloads under those are loaded too.

        Every prim comes through `with_loans`, and then through here, before it is used.
        """
        if not prim.IsLoaded() and not prim.IsInstanceable():
            prim = self.with_loans(self._load([prim.GetPath()], Usd.LoadWithoutDescendants))
        if prim.IsInstanceable() or is_used_whole(prim):
            prim = self.load_whole(prim)
        else:
            self._sources.note_unwalked(prim, self.findings)
        self._look_at_times(prim)
        self.note_sources(prim)
        return prim

    def with_loans(self, prim: Usd.Prim, is_used: bool = True) -> Usd.Prim:
        """Loads the payloads that a prim has opinions from though it is not under them, and returns the prim as it then is."""
        if not self.lenders.of(prim):
            return prim
        path = prim.GetPath()
        asked: set[Sdf.Path] = set()
        while prim and path not in self._borrowing and (lenders := set(self.lenders.of(prim)) - asked):  # A loan may have further arcs.
            asked |= lenders
            self._borrowing.add(path)
            try:
                for lender in sorted(lenders):
                    if is_used:
                        self.find(lender, needed_by=path)
                    else:
                        self.peek_at(lender)
                    if load_if_inactive(self.usd, lender):
                        (self._settle_anew if is_used else self._settle_quietly)([path])
            finally:
                self._borrowing.remove(path)
            if lacks_a_loan(prim := self.usd.GetPrimAtPath(path)):
                if is_used:
                    self.report_complaints(path)
                compose_again(prim)
                (self._settle_anew if is_used else self._settle_quietly)([path])
                prim = self.usd.GetPrimAtPath(path)
        return prim

    def time_codes_a_second(self) -> float:
        """For what has velocities."""
        if not 0 < abs(rate := float(self.usd.GetTimeCodesPerSecond())) < float("inf"):
            raise ValueError(f"it has velocities, but timeCodesPerSecond is {rate:g}")
        return rate

    def load_whole(self, prim):
        """Loads every payload at or under a prim, and returns the prim as it then is."""
        shared = prim.GetPrototype().GetPath() if prim.IsInstance() else None
        if prim.IsLoaded() and shared in self._complete_prototypes:
            self.notebook.recall(self._complete_prototypes[shared])
            return prim
        path = prim.GetPath()
        served: set[Sdf.Path] = set()
        with self.notebook.apart() as findings:
            if self.variants and prim.IsInstanceable() and not prim.IsLoaded():
                self._choose_variants_in_sources_of(prim)
                prim = self.usd.GetPrimAtPath(path)
            while True:
                if not prim.IsLoaded() or not all(inner.IsLoaded() for inner in distinct_prims(prim)):
                    prim = self._load([path, *self._later_copies_of(prim)], Usd.LoadWithDescendants)
                    shared = None
                if not (borrowers := self.lenders.borrowers_at(prim) - served):
                    break
                served |= borrowers
                for borrower in filter(None, map(self.usd.GetPrimAtPath, sorted(borrowers))):
                    self.with_loans(borrower)
                prim = self.usd.GetPrimAtPath(path)
            apply_missing_skel_bindings(self._noting_sources(prim))
        if shared:
            self._complete_prototypes[shared] = findings
        return self.usd.GetPrimAtPath(path)

    def find(self, path, needed_by=None):
        """The prim at a path, with the payloads above it loaded. It is invalid if there is none.

        If another prim needs it, it stays loaded for as long as that one does.
        """
        self.findings.needs.add(path.pathString)
        # The many prims that need one material are often siblings.
        search = path, needed_by and not path.HasPrefix(needed_by) and needed_by.GetParentPath()
        if search[1] and search in self._found and not self.lost_layers.may_show:
            for findings in self._found[search]:
                self.notebook.recall(findings)
            return self.usd.GetPrimAtPath(path.GetPrimPath())
        prim, way = self.usd.GetPseudoRoot(), []
        for prefix in path.GetPrimPath().GetPrefixes():
            prim = self.usd.GetPrimAtPath(prefix)
            if not prim or not prim.IsActive():
                if prim:
                    self.note_sources(prim)
                return prim if prefix == path.GetPrimPath() else Usd.Prim()
            if not prim.IsLoaded():
                self._finished.append(prefix)
            elif needed_by and needed_by.GetParentPath().HasPrefix(prefix) and prim.IsA(UsdShade.Material):
                continue  # Loading it again would walk all its nodes for each of their connections.
            if prefix not in self._found:
                with self.notebook.apart() as findings:
                    prim = self.load(self.with_loans(prim))
                self._found[prefix] = findings
            way.append(self._found[prefix])
            self.notebook.recall(way[-1])
            if needed_by and not needed_by.HasPrefix(prefix):
                self._needed.add(prefix)
                self.lost_layers.note_need(prefix, needed_by)
        self._found[search] = way
        return prim

    def peek_at(self, path):
        """As `find`, for a prim that is not used. So nothing is said of what its payloads lack."""
        for prefix in path.GetPrimPath().GetPrefixes():
            if not (prim := self.usd.GetPrimAtPath(prefix)):
                break
            with blaming(prefix):
                if prim.IsActive() and not prim.IsLoaded():
                    self._finished.append(prefix)
                    self.usd.LoadAndUnload([prefix], [], Usd.LoadWithoutDescendants)
                    self._settle_quietly([prefix])
                self.with_loans(self.usd.GetPrimAtPath(prefix), is_used=False)
        self._diagnostics.TakeUncoalescedDiagnostics()
        return self.usd.GetPrimAtPath(path.GetPrimPath())

    def note_use_of_properties(self, prim):
        if prim.IsInstance():
            self.instances_in_use.add(prim.GetPath())

    def finish(self, path):
        """Says that no prim at or under a path is in use any more."""
        prim = self.usd.GetPrimAtPath(path)
        # Instances stay until memory runs short, since later ones share what they have loaded.
        is_idle = prim and prim.HasPayload() and prim.IsLoaded() and not prim.IsInstanceable()
        (self._idle if is_idle else self._finished).append(path)
        if len(self._idle) >= MOST_IDLE_PAYLOADS:
            self._unload_unneeded(self._idle, path)
        self.unload_if_short_of_memory(path)

    def unload_if_short_of_memory(self, in_use):
        """The payloads above the path `in_use` stay."""
        if not self.memory.is_exceeded():
            return
        self._unload_unneeded(self._finished + self._idle, in_use)
        self._finished.clear()
        self._batch_size = max(self._batch_size // 4, SMALLEST_BATCH)
        self.memory.give_back_what_is_free()

    def report_complaints(self, place):
        """Passes on what USD has said while values were read, once for each of its functions."""
        for complaint in self._take_complaints(place):
            self._stream.note_trouble()
            if complaint.sourceFunction not in self._complainers:
                self._complainers.add(complaint.sourceFunction)
                self._stream.warn(place, f"USD says: {_text_of(complaint)}")

    def check_files(self):
        """Of the layers that are loaded."""
        layers = [layer for layer in self.usd.GetUsedLayers() if not layer.anonymous]
        note_searches(layers)
        for layer in layers:
            note_resolution(Sdf.Layer.SplitIdentifier(layer.identifier)[0], layer.realPath)
        paths = sorted(layer.realPath for layer in layers)
        check_read(*paths)
        for path in paths:
            self.packages.require_whole(path)
        report_files(self._stream)

    def forget_complaints(self):
        """Those about what the frame does not use."""
        self._diagnostics.TakeUncoalescedDiagnostics()

    def name_of_layer(self, layer):
        if layer == self.usd.GetRootLayer():
            return ""
        file = self._materialx.file_of(layer) if layer.anonymous else layer.identifier
        label = layer.GetDisplayName() if layer.anonymous else Ar.SplitPackageRelativePathInner(file)[1] or file
        return self.names.of(file, f"{os.path.basename(label)} {layer.defaultPrim}")

    def _choose_named_variants(self) -> None:
        """A choice at one prim reaches the prims that copy it, and these may be read by a process that never loads that one."""
        if paths := [path for path in self.variants.named_prims() if not ((prim := self.usd.GetPrimAtPath(path)) and prim.IsLoaded())]:
            with contextlib.suppress(StageError), self._stream.muted():
                for path in paths:
                    self.peek_at(path)
            self.check_files()
            self._unload(self._finished)
            self._finished.clear()

    def _noting_sources(self, root: Usd.Prim) -> Iterator[Usd.Prim]:
        """Yields the distinct prims at and under a root, and notes the sources of all that is under the root."""
        for number, prim in enumerate(distinct_prims(root)):
            if number:
                self.note_sources(prim)
            self._sources.note_unwalked(prim, self.findings)
            yield prim

    def _look_at_times(self, prim):
        """USD's own functions read many attributes, so every one that a prim has counts."""
        if prim.HasAuthoredMetadata("clips"):
            self.findings.is_animated = True
            with blaming(prim.GetPath()):
                if file := missing_clip(prim, self.time.GetValue()):
                    self.lost_layers.refuse(prim.GetPath(), "missing-files", f"{file}, which its value clips need, is missing")
        if not self.findings.is_animated:
            self.findings.is_animated = any(map(Usd.Attribute.ValueMightBeTimeVarying, prim.GetAuthoredAttributes()))

    def _take_complaints(self, place):
        """A value clip may be opened as a prim is composed, or not until it is read."""
        if not (complaints := self._diagnostics.TakeUncoalescedDiagnostics()):
            return []
        for text in sorted(filter(LOST_CLIP.search, map(_text_of, complaints))):
            note_complaint(text)
            self.lost_layers.refuse(place, "missing-files", text)
        complaints = [complaint for complaint in complaints if not LOST_CLIP.search(_text_of(complaint))]
        if of_clips := [text for text in map(_text_of, complaints) if FAULT_OF_CLIPS.search(text)]:
            raise StageError(f"{place}: {min(of_clips)}")
        return complaints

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
        try:
            with blaming(paths[0]):
                self.usd.LoadAndUnload(paths, [], policy)
            self._settle_anew(paths)
        except StageError as error:
            self._stream.note_trouble()
            self._unload(paths)
            raise UnreadablePayload(error) from error
        return self.usd.GetPrimAtPath(paths[0])

    def _settle_anew(self, paths: list[Sdf.Path]) -> None:
        with self.notebook.apart() as findings:
            self._settle(paths)
        self._troubled.update(paths if findings.is_fickle else ())

    def _settle_quietly(self, paths: list[Sdf.Path]) -> None:
        open_instances_that_lend(self.usd)
        for path in paths:
            self.variants.apply_under(self.usd.GetPrimAtPath(path), self._stream)
            while self._diagnostics.TakeUncoalescedDiagnostics() and self._arcs.mend(self.usd):
                self.variants.apply_under(self.usd.GetPrimAtPath(path), self._stream)

    def _choose_variants_in_sources_of(self, instance: Usd.Prim) -> None:
        """A choice cannot be made within an instance, but one that is made in a prim which it copies reaches it."""
        root = instance.GetPrimIndex().rootNode
        stack = root.layerStack.identifier
        for path in [node.path for node in own_nodes(root) if node.layerStack.identifier == stack and not node.path.ContainsPrimVariantSelection()]:
            if not instance.GetPath().HasPrefix(path) and (source := self.find(path)) and source.IsActive():
                self.load_whole(source)
                self._finished.append(path)

    def _unload_unneeded(self, paths: list[Sdf.Path], in_use: Sdf.Path) -> None:
        """`paths` must include the idle payloads."""
        above = set(in_use.GetParentPath().GetPrefixes())
        self.report_complaints(in_use)
        self.check_files()
        self._unload([path for path in paths if path not in self._needed and path not in above])
        self._idle.clear()

    def _unload(self, paths):
        self.usd.LoadAndUnload([], Sdf.Path.RemoveDescendentPaths(paths))
        self._diagnostics.TakeUncoalescedDiagnostics()  # What is recomposed has been judged before.
        self._complete_prototypes.clear()
        self._found.clear()

    def _settle(self, paths):
        with blaming(paths[0]):
            open_instances_that_lend(self.usd)
            for path in paths:
                self.variants.apply_under(self.usd.GetPrimAtPath(path), self._stream)
            # Listing the errors visits every prim, so it is done only if USD has complained.
            if not self._take_complaints(paths[0]):
                return
            while self._arcs.mend(self.usd):
                for prim in filter(None, map(self.usd.GetPrimAtPath, paths)):
                    self.variants.apply_under(prim, self._stream)
            self._take_complaints(paths[0])
        for place, text, is_fatal in sorted(map(self._explain, self.usd.GetCompositionErrors())):
            self.findings.is_fickle = True  # They are those of the whole stage, so no key covers them.
            if is_fatal:
                self._stream.note_trouble()
            note_complaint(text)
            if not is_fatal:
                self._stream.warn(place, text)
            elif not self.lost_layers.note(self.usd.GetPrimAtPath(place), text):
                raise StageError(f"{place}: {text}")

    def _explain(self, error):
        text = re.sub(r":SDF_FORMAT_ARGS:[^@]*", "", " ".join(str(error).split()))
        return str(error.rootSite.path or "/"), text.rstrip("."), error.errorType in FATAL_ERRORS
