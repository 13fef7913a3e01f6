#pragma once

#include <algorithm>
#include <memory>

#include "base/sampling/sampler.h"
#include "render/asked_details.h"
#include "render/film/film.h"
#include "render/film/indirect_clamp.h"
#include "render/path/credit.h"
#include "render/path/random_numbers.h"
#include "render/path/ray_key.h"
#include "shading/camera/camera.h"
#include "shading/color_conversion.h"
#include "shading/lights/lights.h"
#include "shading/material/material_overrides.h"

namespace ferry {

class CellGrid;
class LightCache;

// The parts of a Frame that take long to build. They do not depend on the shot's size, samples,
// seed or light cache, so a job's pilot, its training and its frame can share them.
struct FrameCore {
  // Gives an image blob that the shot names.
  using BlobLoader = std::function<Bytes(const BlobId&)>;

  FrameCore(std::shared_ptr<const SceneIndex> scene, const Shot& shot, const BlobLoader& load_blob);

  std::shared_ptr<const SceneIndex> scene;
  AnchorGrid grid;     // The scene's, unless only the shot's lights need one.
  LightGroups groups;  // By which the lights are numbered.
  MaterialOverrides materials;
  ObjectRules objects;
  Lights lights;
};

// A scene and a shot, made ready to trace. It holds no geometry and no texture, so every worker has
// one. It never changes, and all threads share it.
struct Frame {
  using BlobLoader = FrameCore::BlobLoader;

  // `table` is that of the light cache. Throws BadInput if the shot uses one, and it is missing or
  // malformed.
  Frame(std::shared_ptr<const SceneIndex> scene, Shot shot, const BlobLoader& load_blob,
        std::shared_ptr<const Bytes> table = nullptr);
  // `shot` is the one that the core was made for, or else that one's pilot or training.
  Frame(std::shared_ptr<const FrameCore> core, Shot shot,
        std::shared_ptr<const Bytes> table = nullptr);

  // The pixel that a sampler is made for. It is counted from the frame's corner, and wraps round in
  // the overscan, so that a pixel has the same samples with any overscan.
  Pixel sampler_pixel(Pixel pixel) const {
    const auto [left, top] = shot.overscan_in_use();
    return {static_cast<uint16_t>(pixel.x - left), static_cast<uint16_t>(pixel.y - top)};
  }

  Sampler sampler_of(RayKey key) const {
    const auto [x, y] = sampler_pixel(key.pixel);
    return {shot.seed, x, y, key.sample};
  }
  // For `key_at(lane)`.
  WideSampler samplers_of(auto key_at) const {
    const auto [left, top] = shot.overscan_in_use();
    const Words pixels =
        gather([&](int lane) { return std::bit_cast<uint32_t>(key_at(lane).pixel); });
    return {shot.seed, (pixels - left) & 0xffff, ((pixels >> 16) - top) & 0xffff,
            gather([&](int lane) { return key_at(lane).sample; })};
  }

  // When all the rays of a sample are cast, as in geometry/motion.h.
  float time_of(RayKey key) const {
    const auto [opens, closes] = shot.shutter_range;
    const double share = sampler_of(key).draw_last(kShutterNumbers);
    return min(to_float(blend(opens, closes, share)), kOneMinusEpsilon);
  }
  float time_for_camera(RayKey key) const { return camera.moves() ? time_of(key) : 0; }
  float time_for_lights(RayKey key) const { return lights.move() ? time_of(key) : 0; }
  // Whether a ray that goes straight on must know where it last scattered. It must if it competes
  // with light sampling, or if a light's blockers may lie on the way from there.
  bool needs_last_vertex(const PathRay& path) const {
    return path.kind() == RayKind::kSpread ||
           (lights.has_blockers() && path.role == PathRay::Role::kPath && path.scatterings() > 0);
  }
  // The point where a path last scattered, as light sampling saw it.
  Receiver receiver_of(const PathRay& path) const {
    Receiver receiver = path.receiver();
    receiver.time = time_for_lights(path.key);
    return receiver;
  }

  // Those of the rays that leave a path's landing by that event.
  PathStates states_after(const PathRay& path, PathEvent event) const {
    return film.paths() ? film.paths()->after(path.states, event) : PathStates{};
  }

  // A ray's own bits decide whether it passes a soft cut-out. With next to no pixel filter, all of
  // a pixel's samples cast the same rays, and these 15 bits then tell them apart.
  uint16_t salt_of(uint32_t sample) const {
    return shot.filter.radius < 1.0 / 16 ? (scramble(shot.seed) + sample) & 0x7fff : 0;
  }

  std::shared_ptr<const FrameCore> core;
  std::shared_ptr<const SceneIndex> scene = core->scene;
  Shot shot;
  AnchorGrid grid = core->grid;
  FilmLayout film;
  AskedDetails details{shot.aovs, scene->layers()};
  IndirectClamp clamp{shot};
  ColorConversion colors{shot};
  Camera camera;
  const MaterialOverrides& materials = core->materials;
  const ObjectRules& objects = core->objects;
  const Lights& lights = core->lights;
  Media media{shot, *scene, materials, objects};
  Credit credit{shot};
  std::shared_ptr<const LightCache> light_cache;  // Null if no path would end in it.
  std::shared_ptr<const CellGrid> cells;  // Of that, or of the cache that this frame trains.
  bool has_fine_rays = grid.is_wide();
  bool has_media = media.dim();
  bool catches_shadows = shot.catches_shadows();
  bool nests_glass = shot.nested_glass.value_or(scene->nests_glass());
  // Whether any of the scene's primitives reads RayTraits.
  bool has_ray_traits = scene->has_motion() || scene->counts().bricks > 0;
  // If not, no path has any `counted_lights`.
  bool has_unshaded_lights =
      objects.has_forks() || std::ranges::any_of(shot.lights, [](const Light& light) {
        return !light.casts_shadows || light.shadowed_by;
      });
};

// The blobs that a shot's lights name, each once. Throws BadInput if one still names a file.
std::vector<BlobId> shot_blobs(const Shot& shot);

}  // namespace ferry
