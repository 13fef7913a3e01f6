"""The stage's render settings."""

import fnmatch
from collections.abc import Collection

from pxr import Sdf, Usd, UsdRender

from composition.targets import load_targets
from context import Context
from controls.idle import SETTINGS
from controls.unread import refuse_own_controls
from shading.color_spaces import ACESCG, LINEAR, Space, named_space
from shot.baked_layers import ASSETS, INSTANCES, MOST_PRIMVARS
from shot.deep_products import flat_name_of, refuse_deep_colors
from shot.effort import effort_keys
from shot.lights import group_name
from shot.output_controls import check_file_options, is_deep
from shot.own_depths import deepened
from shot.product_names import name_of_product
from shot.render_vars import ALWAYS_THERE, Layer, layers_of

# All products share one image, so they must agree in these and in their camera.
OF_THE_FRAME = (
    "resolution",
    "pixelAspectRatio",
    "aspectRatioConformPolicy",
    "dataWindowNDC",
    "disableMotionBlur",
    "instantaneousShutter",
    "disableDepthOfField",
)
# Each names a graph of shaders, and has the kind under which that is refused.
ARNOLD_SHADERS = {"atmosphere": "volumes", "background": "renderer-nodes", "shader_override": "renderer-nodes"}
# These overrule USD's renderingColorSpace. Arnold's own colour manager has two more names for linear Rec. 709.
ARNOLD_SPACES = ("arnold:global:color_space_linear", "arnold:color_manager:color_space_linear", "arnold:color_space_linear")
ARNOLD_REC709 = ("linear", "sRGB")


class RenderSettings:
    """Those at a path, or those that the stage names, or else its first. Their first flat product, or else their first, overrules them."""

    def __init__(self, context, path=None):
        self._context = context
        self._arnold_options = None
        self._were_chosen = bool(path)
        self._settings = self._find(path)
        self._options = self._settings or self._arnold_options
        products = self._flat_products_first()
        self._prims = [prim for prim in (*products[:1], self._settings) if prim]
        self.purposes = set(self.get("includedPurposes", ["default", "render"]))
        purposes = self.get("materialBindingPurposes", ["full", ""])
        self.binding_purposes = tuple("" if purpose == "allPurpose" else purpose for purpose in purposes)
        self._products = [product for product in products if self._shares_the_frame(product)]
        with context.recording() as read:
            self._space = self._rendering_space()
            effort = effort_keys(context, self._options, self._products) if self._options else {}
        # No samples of a lobe turn that lobe off, which has yet to be checked.
        self._read = {path for path in read if not fnmatch.fnmatchcase(path.name, "*:GI_*_samples")}
        if self._settings:
            self._read.add(self._settings.GetPath().AppendProperty("ri:integrator"))  # A relationship is not recorded.
        deep = [product for product in self._products if is_deep(context, product)]
        for product in deep:
            refuse_deep_colors(context, product, self._active_targets_of(product, "orderedVars", "deep-images"))
        aovs = self._aovs([product for product in self._products if product not in deep]) + (["deep"] if deep else [])
        self.has_vectors = "motion" in aovs or "closest_motion" in aovs
        self._keys = effort | {"aovs": aovs, "planar_depth": "depth" in aovs or "closest_depth" in aovs}
        if self._space == ACESCG:
            self._keys["color_space"] = "acescg"

    @property
    def shot_keys(self) -> dict[str, object]:
        """The depths are final only once the whole stage has been read."""
        return deepened(self._keys, self._context.findings.depths)

    @property
    def terms_of_reading(self) -> dict[str, object]:
        """All that they decide about the walk, but for the shutter."""
        return {"includedPurposes": sorted(self.purposes), "materialBindingPurposes": self.binding_purposes, "colour space": self._space == ACESCG}

    def product_names(self) -> list[str]:
        """Of the flat image. If no flat product has a name, they are those beside which the deep ones would lie."""
        return list(dict.fromkeys(self._names(deep=False) or filter(None, map(flat_name_of, self._names(deep=True)))))

    def renames_a_deep_product(self) -> bool:
        """Whether one would not get its own name, if the flat image had its product's."""
        return not set(map(flat_name_of, self._names(deep=True))) <= set(self.product_names())

    def or_those_at(self, path):
        """For a stage whose settings may be in a payload, where they are met too late to choose what is drawn."""
        if self._prims or not path:
            return self
        late = RenderSettings(self._context, path)
        late._were_chosen = False
        text = "settings in a payload {}, unless renderSettingsPrimPath names them"
        if (late.purposes, late.binding_purposes) != (self.purposes, self.binding_purposes):
            self._context.stream.unsupported(path, "visibility", text.format("do not choose purposes"))
        if "color_space" in late.shot_keys:
            self._context.stream.unsupported(path, "color-spaces", text.format("do not keep wide colours"))
        return late

    def get(self, name, default=None):
        """The default is for a stage with no settings, and for an attribute with no fallback."""
        return self._value_of(name, self._prims, default)

    def warn_of_empty_groups(self, lights: list[dict]) -> None:
        """Their layers would be black."""
        groups = {"default", *(light.get("group") for light in lights)}
        for path, layer in self._layers.items():
            for group in (group for group in layer.groups if group_name(group) not in groups):
                if layer.is_a_guess:
                    text = f'Ferry has no layer for the raw source "{layer.name}", since no light is in a group "{group}"'
                    self._context.stream.unsupported(path, "outputs", text)
                    continue
                self._context.stream.warn(path, f'no light is in the group "{group}", so the image has no light of it')

    def check_controls(self) -> None:
        for product in self._products:
            context = self._context_of(product)
            check_options(context, product, self._read | check_file_options(context, product, self._space, self._read))
        if self._settings:
            check_options(self._context, self._settings, self._read)

    def warn_of_others(self, met: list[Sdf.Path]) -> None:
        """Says which settings are used, if the stage has several and names none. `met` has those that the walk has met."""
        others = [str(path) for path in met if self._settings and path != self._settings.GetPath()]
        if others and not self._were_chosen and not self._context.stage.usd.GetMetadata("renderSettingsPrimPath"):
            text = f"these render settings are used, since they are the first; name {others[0]} or any others in renderSettingsPrimPath, or with --settings"
            self._context.warn(self._settings, text)

    def camera(self) -> Sdf.Path | None:
        return self._camera_of(self._prims)

    def _value_of(self, name: str, prims: list[Usd.Prim], default: object = None) -> object:
        attributes = [attribute for prim in prims if (attribute := prim.GetAttribute(name))]
        authored = [attribute for attribute in attributes if attribute.HasAuthoredValue()]
        return self._context.value(next(iter(authored or attributes), None), default)

    def _camera_of(self, prims: list[Usd.Prim]) -> Sdf.Path | None:
        return next((path for prim in prims for path in self._targets_of(prim, "camera")), None)

    def _find(self, path):
        stage = self._context.stage
        path = path or stage.usd.GetMetadata("renderSettingsPrimPath")
        if not (settings := path and self._keep(Sdf.Path(path))):
            if path:
                self._context.stream.warn(path, "the stage names these render settings, which do not exist")
            for prim in Usd.PrimRange.Stage(stage.usd):
                if prim.IsA(UsdRender.Settings):
                    return stage.load(prim)
                if not self._arnold_options and prim.GetTypeName() == "ArnoldOptions":
                    self._arnold_options = prim
            return None
        return stage.load(settings)

    def _rendering_space(self) -> Space:
        arnolds = next(filter(None, (self._options and self._context.get(self._options, name) for name in ARNOLD_SPACES)), "")
        name = arnolds or self.get("renderingColorSpace", "")
        space = named_space(self._context, name) if name and arnolds not in ARNOLD_REC709 else LINEAR
        if space in (LINEAR, ACESCG):
            return space
        self._context.unsupported(self._options, "color-spaces", f'Ferry cannot render in the colour space "{name}", and uses linear Rec. 709')
        return LINEAR

    def _flat_products_first(self) -> list[Usd.Prim]:
        products = self._active_targets_of(self._settings, "products") if self._settings else []
        return sorted(products, key=lambda product: is_deep(self._context, product))

    def _names(self, deep: bool) -> list[str]:
        products = (product for product in self._products if is_deep(self._context, product) == deep)
        return [name for product in products if (name := name_of_product(self._context, product))]

    def _context_of(self, product: Usd.Prim) -> Context:
        context: Context = self._context
        return context.refusing_as("deep-images") if is_deep(context, product) else context

    def _shares_the_frame(self, product: Usd.Prim) -> bool:
        own = [product, self._settings]
        differing = [name for name in OF_THE_FRAME if self._value_of(name, own) != self.get(name)]
        if not self._context.request.camera and self._camera_of(own) != self.camera():
            differing.insert(0, "camera")
        if differing:
            text = f"it needs a render of its own, with another {' and '.join(differing)} than the first product's"
            self._context_of(product).cannot_read(product, text, "outputs")
        return not differing

    def _aovs(self, products: list[Usd.Prim]) -> list[str]:
        variables: dict[Usd.Prim, list[Usd.Prim]] = {}
        for product in products:
            for variable in self._active_targets_of(product, "orderedVars"):
                variables.setdefault(variable, [self._settings]).append(product)
        layers = {prim.GetPath(): layer for prim, layer in layers_of(self._context, variables, self._space).items()}
        self._layers = layers
        # Ferry itself reads these, and adds them to the shot unless it refuses them.
        self.light_paths = [
            {"place": str(path), "item": f"{layer.name}={layer.expression}", "is_a_primvar": bool(layer.primvar)}
            for path, layer in layers.items()
            if layer.expression is not None
        ]
        primvars = list(dict.fromkeys(layer.primvar for layer in layers.values() if layer.primvar))[:MOST_PRIMVARS]
        self.layers_to_bake = [*primvars, *(name for name in (ASSETS, INSTANCES) if Layer(name) in layers.values())]
        names = (layer.name for layer in layers.values() if layer.expression is None)
        return [name for name in dict.fromkeys(names) if name not in ALWAYS_THERE]

    def _active_targets_of(self, prim: Usd.Prim, name: str, kind: str = "outputs") -> list[Usd.Prim]:
        targets = {path: self._keep(path) for path in self._targets_of(prim, name)}
        for path in (path for path, target in targets.items() if not target):
            self._context.stream.unsupported(path, kind, f"it is among the {name}, but does not exist")
        return [target for target in targets.values() if target and target.IsActive()]

    def _targets_of(self, prim, name):
        if not (link := prim.GetRelationship(name)):
            return []
        load_targets(self._context.stage, link.GetPath())
        return link.GetForwardedTargets()

    def _keep(self, path):
        return self._context.stage.find(path, needed_by=Sdf.Path.absoluteRootPath)


def check_options(context, prim: Usd.Prim, judged: Collection[Sdf.Path] = ()) -> None:
    """Of settings, a product or Arnold's own options. Karma's also hold the defaults of every object's controls."""
    with context.recording() as read:
        for name, kind in ARNOLD_SHADERS.items():
            if context.get(prim, f"arnold:global:{name}") or context.get(prim, f"arnold:{name}"):
                context.cannot_read(prim, f"Arnold's {name} cannot be rendered", kind)
    refuse_own_controls(context, prim, SETTINGS, read={*read, *judged})
