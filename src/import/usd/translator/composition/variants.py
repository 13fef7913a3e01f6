"""The variants that the command line chooses."""

import dataclasses
import re
from collections.abc import Iterator

from pxr import Sdf, Usd

from composition.distinct import ACTIVE_PRIMS
from findings import Notebook
from stream import StageError

WITH_PRIM = re.compile(r"(?P<prim>/[^{]+)\{(?P<name>[^=]+)=(?P<variant>[^}]+)\}")
WITHOUT_PRIM = re.compile(r"(?P<name>[^=/{}]+)=(?P<variant>[^=/{}]+)")


@dataclasses.dataclass
class Choice:
    text: str
    name: str  # Of the variant set.
    variant: str
    prim: str | None = None  # None stands for every prim that has the variant.

    @staticmethod
    def parse(text):
        match = WITH_PRIM.fullmatch(text) or WITHOUT_PRIM.fullmatch(text)
        if not match:
            raise StageError(f"--variant {text}: write SET=VARIANT, or /PRIM{{SET=VARIANT}}")
        return Choice(text, **match.groupdict())


class VariantChoices:
    """They are written to the session layer, which overrules the stage's own. Later choices win."""

    def __init__(self, texts, notebook: Notebook):
        self._notebook = notebook
        self._choices = [Choice.parse(text) for text in texts]
        self._offers: set[tuple[str, str]] = set()  # As in Findings, of all that this process has loaded.

    def __bool__(self) -> bool:
        return bool(self._choices)

    def named_prims(self) -> list[Sdf.Path]:
        return [Sdf.Path(choice.prim) for choice in self._choices if choice.prim and Sdf.Path.IsValidPathString(choice.prim)]

    def apply_under(self, root, stream):
        if not self._choices:
            return
        stage = root.GetStage()
        paths, seen = [root.GetPath()], set()
        while paths:
            path = paths.pop()
            # A variant may bring further variant sets, or other children.
            while self._change(stage.GetPrimAtPath(path), stream):
                pass
            prim = stage.GetPrimAtPath(path)
            if prim.IsInstance() and not any((choice.prim or "").startswith(f"{path}/") for choice in self._choices):
                if prim.GetPrototype().GetPath() in seen:
                    continue
                seen.add(prim.GetPrototype().GetPath())
            paths += [child.GetPath() for child in prim.GetFilteredChildren(ACTIVE_PRIMS)]

    def note_offers(self, prim: Usd.Prim) -> None:
        """Of a prim that is used. Who loaded its payload makes no difference, so a memo may have them."""
        for name in prim.GetVariantSets().GetNames() if self._choices and prim.HasVariantSets() else ():
            for choice in self._choices_for(prim, name):
                self._notebook.levels[-1].variants.update((choice.text, variant) for variant in prim.GetVariantSet(name).GetVariantNames())

    def check_all_were_found(self, loading_the_rest: Iterator[object]) -> None:
        """The iterator loads another payload at each step. A set may be in one that this process has had no need to load."""
        self._offers |= self._notebook.levels[-1].variants
        for choice in self._choices:
            while (choice.text, choice.variant) not in self._offers and next(loading_the_rest, None):
                pass
            offered = {variant for text, variant in self._offers if text == choice.text}
            if choice.variant in offered:
                continue
            if offered:
                raise StageError(
                    f"--variant {choice.text}: the set has only {', '.join(sorted(offered))}"
                )
            raise StageError(f"--variant {choice.text}: {choice.prim or 'the stage'} has no such variant set")

    def _choices_for(self, prim: Usd.Prim, name: str) -> list[Choice]:
        return [choice for choice in self._choices if choice.name == name and choice.prim in (None, str(prim.GetPath()))]

    def _change(self, prim, stream):
        """Makes one choice that the prim does not have yet, and returns whether there was one."""
        for name in prim.GetVariantSets().GetNames() if prim.HasVariantSets() else ():
            variants = prim.GetVariantSet(name)
            offered = variants.GetVariantNames()
            wanted = variants.GetVariantSelection()
            for choice in self._choices_for(prim, name):
                self._offers.update((choice.text, variant) for variant in offered)
                wanted = choice.variant if choice.variant in offered else wanted
            if wanted == variants.GetVariantSelection():
                continue
            if prim.IsInstanceProxy():
                stream.unsupported(prim.GetPath(), "geometry", "--variant cannot change a prim that is inside an instance")
                continue
            with Usd.EditContext(prim.GetStage(), prim.GetStage().GetSessionLayer()):
                return variants.SetVariantSelection(wanted)
        return False
