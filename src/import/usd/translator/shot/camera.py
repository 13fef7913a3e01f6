"""The camera, and the size of the frame."""

import contextlib
import math
from collections.abc import Iterable

from pxr import Gf, Sdf, Usd, UsdGeom

from composition.applied_schemas import refuse_back_plates
from composition.animation import corners_within, varying_attributes
from composition.hidden import loads_as_instance
from composition.traversal import normalized
from composition.turns import to_world
from controls.idle import CAMERA
from controls.unread import refuse_own_controls
from shot.camera_motion import MOST_KEYS, View, follow
from shot.camera_search import InstancedCameras, first_camera_under
from shutter import Shutter
from stream import StageError, blaming, require_finite

DEFAULT_WIDTH = 1280
FARTHEST = 1e12  # No scene reaches so far.
LENS_UNIT = 0.1  # USD gives apertures and focal lengths in tenths of the stage's unit.
SHUTTER_OF_VECTORS = 0.5  # As in ../../../../shading/shot/shot.h.
SIDES = ("horizontal", "vertical")
ALL_PRIMS = Usd.TraverseInstanceProxies(Usd.PrimAllPrimsPredicate)


class Framing:
    """The camera is the one that is asked for, or that of the render settings, or the stage's first."""

    def __init__(self, context, asked_for, purposes):
        self._context = context
        self._settings = None
        self._path = None
        self._tier = (False, False)  # Whether the camera is in an instance, and whether it is spare. The lowest wins.
        self._instanced = InstancedCameras(purposes)
        self._has_met_instanced = self._has_met_spare = False
        self._asked_for = asked_for
        if asked_for and not (Sdf.Path.IsValidPathString(asked_for) and asked_for.startswith("/")):
            raise StageError(f"--camera {asked_for}: give a prim's whole path, such as /World/camera")
        self._spares_offered: frozenset[str] = frozenset()
        self._ranks = {}  # By a prim's path, those of its children's names.
        # A hidden camera counts, unless it is in a payload: most tools hide their cameras.
        if first := first_camera_under(context.stage.usd.GetPseudoRoot(), enters_payloads=True):
            self.offer(first)

    @property
    def has_camera(self):
        return self._path is not None

    @property
    def has_own_camera(self) -> bool:
        """Whether it has one that is named, or is neither spare nor in an instance."""
        return self._is_named() or (self.has_camera and not any(self._tier))

    def _is_named(self) -> bool:
        return bool(self._asked_for or self._settings.camera())

    def offer(self, camera: Usd.Prim, is_spare: bool = False) -> None:
        """One that the walk has met, which may be in a payload."""
        tier = camera.IsInstanceProxy(), is_spare
        if not self._path or tier < self._tier or (tier == self._tier and self._comes_first(camera.GetPath())):
            self._path, self._tier = camera.GetPath(), tier

    def _comes_first(self, path: Sdf.Path) -> bool:
        """Whether it is before the camera so far, in the stage's order."""
        common = path.GetCommonPrefix(self._path)
        if common in (path, self._path):
            return bool(common != self._path)
        if common not in self._ranks:
            names = self._context.stage.usd.GetPrimAtPath(common).GetFilteredChildrenNames(ALL_PRIMS)
            self._ranks[common] = {name: rank for rank, name in enumerate(names)}
        own, its = (self._ranks[common][one.GetPrefixes()[common.pathElementCount].name] for one in (path, self._path))
        return bool(own < its)

    def offer_within(self, instance: Usd.Prim) -> bool:
        """One that the walk has met. Returns whether it has the first camera in any that the walk draws."""
        if not (firsts := self._instanced.firsts_in(instance)):
            return False
        self._context.findings.is_fickle = True  # Whether it is the first depends on all earlier units.
        if self._has_met_instanced:
            return False
        if True in firsts:
            self.offer(instance.GetPrimAtPath(firsts[True]))
            self._has_met_instanced = True
        elif not self._has_met_spare:
            self._context.findings.spare_cameras.add(str(firsts[False].MakeAbsolutePath(instance.GetPath())))
            self._has_met_spare = True
        return True in firsts

    def choose(self, settings):
        self._settings = settings
        self._path = Sdf.Path(self._asked_for) if self._asked_for else settings.camera() or self._path
        self.reconsider(())

    def reconsider(self, paths: Iterable[str]) -> bool:
        """Offers the cameras at or under those paths, unless one is named. Returns whether the camera is now another."""
        if self._is_named():
            return False
        before = self._path
        self._offer_under(paths, is_spare=False)
        if not self.has_own_camera:
            spares = frozenset(self._context.findings.spare_cameras)
            self._offer_under(spares - self._spares_offered, is_spare=True)
            self._spares_offered = spares
        return self._path != before

    def _offer_under(self, paths: Iterable[str], is_spare: bool) -> None:
        stage = self._context.stage
        for path in map(Sdf.Path, sorted(paths)):
            with contextlib.suppress(StageError):
                above = filter(None, map(stage.usd.GetPrimAtPath, path.GetPrefixes()[:-1]))
                at_best = any(map(loads_as_instance, above)), is_spare
                if self._path and at_best > self._tier:
                    continue
                if self._path:
                    stage.peek_at(path.GetCommonPrefix(self._path))  # Its children's order decides.
                    if at_best == self._tier and not self._comes_first(path):
                        continue
                if camera := first_camera_under(stage.peek_at(path)):
                    self.offer(camera, is_spare)
                stage.unload_if_short_of_memory(path)

    def shutter(self) -> Shutter:
        """That over which the stage is read. A shot that asks for a shorter one shows a part of it."""
        frame, asked = self._context.time.GetValue(), self._context.request.shutter
        opens, closes = (0, 0) if self._is_sharp() else self._own_shutter()
        if asked is not None and asked > (closes - opens) * (1 + 1e-6):
            return Shutter(frame, 0, asked)
        if closes == opens:
            if not self._needs_vectors():
                return Shutter(frame)
            opens, closes = self._own_shutter()
            return Shutter(frame, 0, closes - opens or SHUTTER_OF_VECTORS, drifts=True)
        # A sharp frame is at its own time, so the shutter is slid until it holds that.
        slide = min(max(0, opens), closes) if asked == 0 else 0
        return Shutter(frame, opens - slide, closes - slide)

    def shutter_keys(self) -> View:
        """Those of the shot of an animated stage."""
        shutter = self.shutter()
        keys: View = {"source_shutter": shutter.closes - shutter.opens, "source_shutter_open": shutter.opens}
        if shutter.drifts:
            keys["shutter_range"] = [0, 0]
        if 1e-3 <= (rate := self._context.stage.usd.GetTimeCodesPerSecond()) <= 1e6:
            keys["exr"] = {"rate": rate}
        return keys

    def _own_shutter(self) -> tuple[float, float]:
        if not self.has_camera:
            return 0, 0
        with blaming(self._path):
            opens, closes = (self._context.get(self._prim(), f"shutter:{name}") for name in ("open", "close"))
            require_finite({"shutter": [opens, closes]})
        return (opens, closes) if closes > opens else (0, 0)

    def _needs_vectors(self) -> bool:
        request = self._context.request
        return request.needs_vectors or (self._settings.has_vectors and not request.forgoes_vectors)

    def _is_sharp(self) -> bool:
        return bool(self._settings.get("disableMotionBlur") or self._settings.get("instantaneousShutter"))

    def shot_keys(self):
        resolution = self._settings.get("resolution")
        pixel_aspect = self._settings.get("pixelAspectRatio", 1)
        if not min(pixel_aspect, *resolution or (1,)) > 0:
            raise StageError("its render settings: resolution and pixelAspectRatio must be positive")
        axis = {"up_axis": "z"} if UsdGeom.GetStageUpAxis(self._context.stage.usd) == "Z" else {}
        if not self.has_camera:
            return axis | {"camera": {"pixel_aspect": pixel_aspect}} | (
                self._window_keys(*resolution) if resolution else {}
            )
        prim = self._prim()
        with blaming(self._path):
            across, high = _aperture_at(prim, self._context.time)
            width, height = resolution or (DEFAULT_WIDTH, max(1, round(DEFAULT_WIDTH * high / across)))
            policy = self._settings.get("aspectRatioConformPolicy", "expandAperture")
            if policy == "adjustPixelAspectRatio":
                pixel_aspect = across / high * height / width
            camera = self._camera_keys(prim, policy, pixel_aspect * width / height)
            return axis | {"camera": camera | {"pixel_aspect": pixel_aspect}} | self._window_keys(width, height)

    def _prim(self) -> Usd.Prim:
        prim = self._context.stage.find(self._path)
        if not prim or not prim.IsA(UsdGeom.Camera):
            raise StageError(f"{self._path}: there is no camera at this path")
        return prim

    def _camera_keys(self, prim: Usd.Prim, policy: str, aspect: float) -> View:
        context, camera = self._context, UsdGeom.Camera(prim)
        is_orthographic = context.get(prim, "projection") == "orthographic"
        near, far = self._clipping(prim)
        refuse_own_controls(context, prim, CAMERA)
        refuse_back_plates(context, prim, is_in_use=True)
        behind = min(near, 0) if is_orthographic else 0  # Such a camera sees what is behind it.

        aperture = _aperture_at(prim, context.time)
        # A frame of another shape keeps the axis, so a rounding in the aperture must not choose it.
        has_its_shape = policy != "adjustApertureWidth" and math.isclose(aspect, aperture[0] / aperture[1], rel_tol=0.005)
        is_vertical = is_orthographic or (_keeps_height(aperture, policy, aspect) and not has_its_shape)

        shutter = self.shutter()

        def view_at(share: float) -> View:
            time = Usd.TimeCode(shutter.time_at(share))
            extent = _conformed(_aperture_at(prim, time), policy, aspect)[is_vertical]
            matrix = to_world(prim, time.GetValue(), turns_evenly=shutter.is_open)
            pose = _pose_of(matrix, behind)
            return require_finite(pose | self._lens_at(camera, time, extent, is_orthographic))

        keys = view_at(0) | {
            "fov_axis": "vertical" if is_vertical else "horizontal",
            "mirrored": camera.ComputeLocalToWorldTransform(context.time).GetDeterminant3() < 0,
            "exposure": camera.ComputeLinearExposureScale(context.time),
            "near_clip": max(near, 0),
            "far_clip": far - behind if far - behind < FARTHEST else 0,
        }
        if shutter.is_open:
            start, length = shutter.time_at(0), shutter.closes - shutter.opens
            sampled = _sampled_times(prim, Gf.Interval(start, start + length))
            motion, is_faithful = follow(view_at, ((time - start) / length for time in sampled))
            if not is_faithful:
                text = f"its course while the shutter is open is smoothed to {MOST_KEYS} keys"
                context.unsupported(prim, "motion", text)
            keys |= {"motion": motion} if motion else {}
        return require_finite(keys)

    def _lens_at(self, camera: UsdGeom.Camera, time: Usd.TimeCode, extent: float, is_orthographic: bool) -> View:
        """`extent` is the side of the film that the field of view spans."""

        def get(name: str) -> float:
            return camera.GetPrim().GetAttribute(name).Get(time)

        shift = [get(f"{side}ApertureOffset") / extent for side in SIDES]
        if is_orthographic:
            return {"orthographic_height": LENS_UNIT * extent, "shift": shift}
        is_focused = get("focusDistance") > 0
        blurs = is_focused and get("fStop") > 0 and not self._settings.get("disableDepthOfField")
        return {
            # Rounded, since the last bit of an arc tangent depends on the CPU.
            "fov": round(math.degrees(2 * math.atan(extent / (2 * get("focalLength")))), 10),
            "shift": shift,
            "focus_distance": get("focusDistance") if is_focused else 1,
            "lens_radius": LENS_UNIT * get("focalLength") / (2 * get("fStop")) if blurs else 0,
        }

    def _clipping(self, prim):
        if len(self._context.get(prim, "clippingPlanes", ())):
            text = "a clipping plane other than the near and the far cannot be applied"
            self._context.cannot_read(prim, text, "camera")
        near, far = self._context.get(prim, "clippingRange")
        if not far > max(near, 0):
            raise ValueError("its clippingRange is empty")
        return near, far

    def _window_keys(self, width, height):
        """A pixel counts if its middle is in the window, or on its left or its bottom edge."""
        window = self._settings.get("dataWindowNDC", (0, 0, 1, 1))
        x0, bottom, x1, top = (math.ceil(end * size - 0.5) for end, size in zip(window, (width, height) * 2))
        y0, y1 = height - top, height - bottom
        keys = {"resolution": [width, height]}
        if x0 < 0 or y0 < 0 or x1 > width or y1 > height:
            keys["overscan"] = [max(0, -x0, x1 - width), max(0, -y0, y1 - height)]
        elif (x0, y0, x1, y1) != (0, 0, width, height):
            keys["crop"] = [x0, y0, x1, y1]
        return keys


def _pose_of(matrix: Gf.Matrix4d, behind: float) -> View:
    _, up, back, position = normalized(matrix)[:, :3]
    back = back / math.hypot(*back)
    position = position - back * behind if behind else position
    return {"position": position, "look_at": position - back, "up": up}


def _aperture_at(camera: Usd.Prim, time: Usd.TimeCode) -> tuple[float, float]:
    across, high = (camera.GetAttribute(f"{side}Aperture").Get(time) for side in SIDES)
    if not min(across, high, camera.GetAttribute("focalLength").Get(time)) > 0:
        raise ValueError("its apertures and its focal length must be positive")
    return across, high


def _keeps_height(aperture: tuple[float, float], policy: str, aspect: float) -> bool:
    is_wider = aspect > aperture[0] / aperture[1]
    return {"adjustApertureWidth": True, "adjustApertureHeight": False, "cropAperture": not is_wider}.get(policy, is_wider)


def _conformed(aperture: tuple[float, float], policy: str, aspect: float) -> tuple[float, float]:
    across, high = aperture
    return (high * aspect, high) if _keeps_height(aperture, policy, aspect) else (across, across / aspect)


def _sampled_times(camera: Usd.Prim, interval: Gf.Interval) -> frozenset[float]:
    """Those of its own attributes, and of the prims above it."""
    prims = map(camera.GetStage().GetPrimAtPath, camera.GetPath().GetPrefixes())
    return corners_within((attribute for prim in prims for attribute in varying_attributes(prim)), interval)
