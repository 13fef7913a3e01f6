"""What every part of the translator is given."""

import numpy
from pxr import Usd


class Context:
    """A composed stage at one time, and the stream that it is translated to."""

    def __init__(self, stage, stream, frame):
        self.stage = stage
        self.stream = stream
        self.time = Usd.TimeCode(stage.usd.GetStartTimeCode() if frame is None else frame)
        self.is_from_blender = stage.usd.GetRootLayer().documentation.startswith("Blender")
        self.is_animated = False  # Whether anything that has been read may differ at another time.
        self.first_moving_prim = None

    def value(self, attribute, default=None):
        """Of an attribute or a primvar, which may be absent."""
        if not attribute:
            return default
        self.is_animated = self.is_animated or attribute.ValueMightBeTimeVarying()
        value = attribute.Get(self.time)
        return default if value is None else value

    def get(self, prim, name, default=None):
        return self.value(prim.GetAttribute(name), default)

    def array(self, prim, name, dtype):
        return numpy.asarray(self.get(prim, name, ()), dtype)

    def indices(self, prim, name):
        """Counts or indices, as the stream has them."""
        values = self.array(prim, name, numpy.int32)
        if values.size and values.min() < 0:
            raise ValueError(f"{name} has the negative number {values.min()}")
        return values.view(numpy.uint32)

    def note_motion(self, prim):
        self.is_animated = True
        self.first_moving_prim = self.first_moving_prim or prim.GetPath()

    def warn(self, prim, text):
        self.stream.warn(prim.GetPath(), text)
