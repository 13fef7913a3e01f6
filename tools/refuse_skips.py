"""Fails if CTest's JUnit report, the one argument, has a test that was skipped, and says why it was."""

import re
import sys
from xml.etree import ElementTree


def main(report):
    skipped = [test for test in ElementTree.parse(report).iter("testcase") if test.find("skipped") is not None]
    for test in skipped:
        reasons = re.findall(r"(?:\.\.\. skipped |: Skipped\n)(.*)", test.findtext("system-out", ""))
        print(f"{test.get('name')} was skipped: {'; '.join(dict.fromkeys(reasons))}", file=sys.stderr)
    if skipped:
        print("With FERRY_STRICT=ON every test must run.", file=sys.stderr)
    return 1 if skipped else 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
