"""The .usdz files of a stage. USD reads one from the front, and so opens one that is cut short."""

import zipfile

from pxr import Ar

from stream import StageError


class Packages:
    def __init__(self):
        self._whole = set()

    def require_whole(self, path):
        """Of the package that is at a path, or that holds what is there."""
        file, _ = Ar.SplitPackageRelativePathOuter(path)
        if file in self._whole or not file.lower().endswith(".usdz"):
            return
        try:
            with zipfile.ZipFile(file) as package:
                # Otherwise the directory is that of a package within it.
                is_whole = any(entry.header_offset == 0 for entry in package.infolist())
        except (zipfile.BadZipFile, OSError, NotImplementedError):
            is_whole = False
        if not is_whole:
            raise StageError(f"{file}: the package is cut short or damaged: it has no sound directory")
        self._whole.add(file)
