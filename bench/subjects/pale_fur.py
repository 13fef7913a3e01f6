"""Moving pale fur."""

import functools

from parts import fur

build = functools.partial(fur.build, melanin=0.05)
amend = functools.partial(fur.amend, melanin=0.05)
