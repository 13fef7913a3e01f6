"""What `ferry render` makes of an order, as tile digests."""

import concurrent.futures
import functools
import hashlib
import json
import pathlib
import uuid

from deep_digests import take_images
from workload import WALK

FORMAT = 3  # Of what `render` keeps.


class References:
    """They are kept in `cache`, under the kernel's probe, the scene's id and the options."""

    of_other_ferry = None  # The references of the build that a trial upgraded to.

    def __init__(self, materials, cache):
        self.materials, self.cache = materials, pathlib.Path(cache)
        self.cache.mkdir(parents=True, exist_ok=True)
        self.kernel = materials.run("doctor").splitlines()[-1]
        self.scene_id = materials.scene_id
        self.load = functools.cache(self.render)

    def prepare(self, orders, threads):
        distinct = {(order["scene"], order["shot"], order["spp"]) for order in orders}
        with concurrent.futures.ThreadPoolExecutor(threads) as pool:
            list(pool.map(lambda order: self.load(*order), sorted(distinct, key=lambda o: -o[2])))

    def image(self, order):
        return self.load(order["scene"], order["shot"], order["spp"])["image"]

    def deep(self, order):
        """Returns None if the shot has no deep image."""
        return self.load(order["scene"], order["shot"], order["spp"]).get("deep")

    def denoised(self, order):
        return self.load(order["scene"], order["shot"], order["spp"], "--denoise")["image"]["denoised"]

    def render(self, scene, shot, spp, *finishing):
        options = [*self.materials.shot_options({"shot": shot, "spp": spp}), *finishing]
        identity = str([FORMAT, self.kernel, self.scene_id(scene), options])
        identity = identity.replace(str(self.materials.folder), "")
        name = hashlib.sha256(identity.encode()).hexdigest()[:24]
        kept = self.cache / f"{name}.json"
        if not kept.exists():
            # Trials share a cache, and in their own namespaces they have the same pid.
            stem = f"{name}.{uuid.uuid4().hex}"
            image, draft = (self.cache / f"{stem}.{end}" for end in ("exr", "part"))
            what = self.materials.source(scene) if scene == WALK else self.materials.baked(scene)
            self.materials.run("render", what, *options, "--threads", 1, "-o", image)
            draft.write_text(json.dumps(take_images(image)))
            draft.replace(kept)
        return json.loads(kept.read_text())
