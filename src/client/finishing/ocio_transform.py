"""Applies an OpenColorIO transform for Ferry, which runs this in the environment that has the wheel.

The one argument is a JSON request; see ocio_transform.cpp. Standard input is a file of RGB floats,
which is changed in place. A JSON object goes to standard output: what is known of the result's
colour space, or an `error` for the user."""

import concurrent.futures
import json
import mmap
import os
import sys

import numpy
import PyOpenColorIO as ocio

PIXELS_IN_A_TASK = 1 << 16
D65, ACES_WHITE = [0.3127, 0.329], [0.32168, 0.33767]
# The linear spaces whose chromaticities an EXR file is given, by their Color Interop ids.
CHROMATICITIES = {
    "lin_ap0_scene": [0.7347, 0.2653, 0, 1, 0.0001, -0.077, *ACES_WHITE],
    "lin_ap1_scene": [0.713, 0.293, 0.165, 0.83, 0.128, 0.044, *ACES_WHITE],
    "lin_rec709_scene": [0.64, 0.33, 0.3, 0.6, 0.15, 0.06, *D65],
    "lin_p3d65_scene": [0.68, 0.32, 0.265, 0.69, 0.15, 0.06, *D65],
    "lin_rec2020_scene": [0.708, 0.292, 0.17, 0.797, 0.131, 0.046, *D65],
}
BUILT_IN = ocio.Config.CreateFromFile("ocio://studio-config-latest")


class Refusal(Exception):
    pass


def choose(kind, wanted, names):
    if wanted not in (names := list(names)):
        raise Refusal(f"it has no {kind} '{wanted}'; choose one of: {', '.join(names)}")
    return wanted


def way_into(config, source):
    """The name in the config from which to start, and the processors that lead there."""
    space = BUILT_IN.getColorSpace(source)
    for name in (space.getName(), *space.getAliases()):
        if config.getColorSpace(name):
            return name, []
    if not config.hasRole(ocio.ROLE_INTERCHANGE_SCENE):
        raise Refusal(
            f"it does not say what {space.getName()} is. Give it a colour space with that name, or "
            f"with the alias {source}, or give it the role {ocio.ROLE_INTERCHANGE_SCENE}"
        )
    return ocio.ROLE_INTERCHANGE_SCENE, [BUILT_IN.getProcessor(source, "lin_ap0_scene")]


def applied(processors, colors):
    for processor in processors:
        processor.getOptimizedCPUProcessor(ocio.OPTIMIZATION_LOSSLESS).applyRGB(colors)
    return colors


def identify(processors, source):
    """Finds the output space by what the transform does, since a config may call it anything."""
    probes = numpy.array([[1, 0, 0], [0, 4, 0], [0, 0, 0.25], [0.2, 0.3, 0.5]], numpy.float32)
    found = applied(processors, probes.copy())
    for known, chromaticities in CHROMATICITIES.items():
        expected = applied([BUILT_IN.getProcessor(source, known)], probes.copy())
        if numpy.allclose(found, expected, atol=1e-3):
            return {"interop_id": known, "chromaticities": chromaticities}
    return {}


def transform_input(processors, threads):
    if os.fstat(0).st_size == 0:
        return
    colors = numpy.frombuffer(mmap.mmap(0, 0), numpy.float32).reshape(-1, 3)
    parts = [colors[i : i + PIXELS_IN_A_TASK] for i in range(0, len(colors), PIXELS_IN_A_TASK)]
    with concurrent.futures.ThreadPoolExecutor(threads) as pool:
        list(pool.map(lambda part: applied(processors, part), parts))


def serve(request):
    config = ocio.Config.CreateFromFile(request["config"])
    space = request["space"]
    if space and not config.getColorSpace(space):
        choose("colour space", space, config.getColorSpaceNames())
    if not space:
        display = request["display"] or config.getDefaultDisplay()
        choose("display", display, config.getDisplaysAll())
        view = request["view"] or config.getDefaultView(display)
        choose("view", view, config.getViews(display))
    if not request["source"]:
        return {}

    start, processors = way_into(config, request["source"])
    if space:
        processors.append(config.getProcessor(start, space))
        answer = {"interop_id": config.getColorSpace(space).getInteropID() or "unknown"}
        answer |= identify(processors, request["source"])
    else:
        processors.append(config.getProcessor(start, display, view, ocio.TRANSFORM_DIR_FORWARD))
        answer = {"is_srgb": "srgb" in display.lower()}
    transform_input(processors, request["threads"])
    return answer


try:
    print(json.dumps(serve(json.loads(sys.argv[1]))))
except (Refusal, ocio.Exception, ocio.ExceptionMissingFile) as error:
    print(json.dumps({"error": str(error).strip()}))
