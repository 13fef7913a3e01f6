"""A stand-in for a node's disk, which can be made slow or made to hang."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile

from load import eventually


def can_mirror():
    return bool(shutil.which("bindfs")) and os.access("/dev/fuse", os.R_OK | os.W_OK)


class Mirror:
    """The same files as a folder's, served by a process. While that process is stopped, every call
    through the mirror blocks in the kernel, as it would on a hung disk, and the folder itself can
    still be read. Unlike a frozen file system, it leaves nothing stuck if the trial is killed."""

    def __init__(self, folder):
        self.folder = str(folder)
        self.mount = tempfile.mkdtemp(prefix="mirror-", dir=folder.parent)
        self.server = subprocess.Popen(["bindfs", "-f", "--multithreaded", folder, self.mount])
        eventually(lambda: os.path.ismount(self.mount))

    def path(self, original):
        return self.mount + original.removeprefix(self.folder)

    def wrap(self, command, folder):
        """The command, made to see that folder through the mirror."""
        script = 'mount --bind "$0" "$1" && shift && exec "$@"'
        return ["unshare", "--mount", "sh", "-c", script, self.path(folder), folder, *command]

    def fail(self):
        """From now on every call through it gives an error."""
        self.server.kill()
        self.server.wait()

    @contextlib.contextmanager
    def hung(self):
        self.server.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self.server.send_signal(signal.SIGCONT)
