"""Names for files that do not depend on where anything is, since the scene's id is made from them."""

import collections


class FileNames:
    """A file is named by the label with which it is first used. A later file with that label is numbered."""

    def __init__(self):
        self._by_path = {}
        self._uses = collections.Counter()

    def of(self, path, label):
        if path not in self._by_path:
            self._uses[label] += 1
            self._by_path[path] = label if self._uses[label] == 1 else f"{label} @{self._uses[label]}"
        return self._by_path[path]
