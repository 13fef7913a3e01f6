"""Two network namespaces with a cable between them, for which no privilege is needed."""

import subprocess

INSIDE = ["192.0.2.1", "192.0.2.2", "192.0.2.3"]
OUTSIDE = ["192.0.2.100", "192.0.2.101"]


class Namespace:
    """It lasts as long as the test. A command that starts with `prefix` runs in it."""

    def __init__(self, test, *unshare):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        holder = test.enterContext(subprocess.Popen([*unshare, "sh", "-c", "echo; cat"], **pipes))
        if not holder.stdout.readline():
            test.skipTest("this user may not make network namespaces")
        self.pid = holder.pid
        self.prefix = [
            "nsenter",
            f"--target={self.pid}",
            "--user",
            "--net",
            "--preserve-credentials",
        ]

    def ip(self, *commands):
        subprocess.run(
            [*self.prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True
        )


def cabled_pair(test):
    """Returns the one with the INSIDE addresses, and the one with the OUTSIDE addresses."""
    inside = Namespace(test, "unshare", "--map-root-user", "--net")
    outside = Namespace(test, *inside.prefix, "unshare", "--net")
    inside.ip(f"link add cable type veth peer name cable netns {outside.pid}")
    for namespace, hosts in ((inside, INSIDE), (outside, OUTSIDE)):
        addresses = [f"address add {host}/24 dev cable" for host in hosts]
        namespace.ip(*addresses, "link set cable up", "link set lo up")
    return inside, outside
