"""Points that lie far from their own zero are kept about an origin in their midst."""

import numpy

from composition.traversal import compose

# As in ../../../recenter.cpp.
NEAR, FAR = 1 << 10, 1 << 14
LEAST_SIZES, MOST_SIZES = 4, 256


def origin_of(points):
    """It is zero on each axis along which floats hold the points well. Subtracting it rounds none of them."""
    if not len(points) or abs(points[0]).max() < NEAR / 2 or not numpy.isfinite(points).all():
        return numpy.zeros(3, numpy.float32)
    lower, upper = (numpy.float64([end(points[:, axis]) for axis in range(3)]) for end in (numpy.min, numpy.max))
    size, midst = (upper - lower).max(), (lower + upper) / 2
    is_far = abs(midst) > max(LEAST_SIZES * size, numpy.clip(MOST_SIZES * size, NEAR, FAR))
    return numpy.where(is_far, midst, 0).astype(points.dtype)


def translation(offset):
    matrix = numpy.identity(4)
    matrix[3, :3] = offset
    return matrix


def recentered(points, transform, origin):
    """The points about their origin, and the transform that leaves them where they were."""
    if not origin.any():
        return points, transform
    return (points - origin).astype(numpy.float32, copy=False), compose(translation(origin), transform)
