"""Random instances within instances, for random_stages.py. They are enough to stay nested."""

import numpy

from usd_stages import prim

COPIES = 35


def instancer(stage, name, size, *prototypes):
    """`prototypes` are names and prims. Its copies have about that share of its size."""
    random = stage.random
    turns = random.normal(size=(COPIES, 4))
    turns /= numpy.linalg.norm(turns, axis=1, keepdims=True)
    scales = random.uniform(0.5, 1, (COPIES, 3)) * size * stage.one_of(1, 1, -1)
    return name, prim(
        "PointInstancer",
        name,
        f"rel prototypes = [{', '.join(f'<{own}>' for own, _ in prototypes)}]",
        f"int[] protoIndices = {[0] * (COPIES + 1 - len(prototypes)) + list(range(1, len(prototypes)))}",
        stage.samples("point3f[] positions", random.uniform(-1, 1, (COPIES, 3)), size / 3),
        f"quath[] orientations = {list(map(tuple, turns.tolist()))}",
        f"float3[] scales = {list(map(tuple, scales.tolist()))}",
        *(text for _, text in prototypes),
    )


def nest(stage, shape, may_add_cubes):
    """Two to four levels of instancers around a prim, some of which place a cube too."""
    inner = "innermost", prim("Xform", "innermost", shape)
    for level in range(stage.one_of(2, 2, 3, 4)):
        beside = [("cube", prim("Cube", "cube"))] * (may_add_cubes and stage.chance(0.5))
        inner = instancer(stage, f"level_{level}", 0.2, inner, *beside)
    return inner[1]
