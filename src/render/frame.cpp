#include "render/frame.h"

#include <set>

#include "render/cache/light_cache.h"
#include "render/shade/light_grid.h"
#include "render/shot_names.h"
#include "scene/image_blob.h"
#include "shading/shot/light_cache_shot.h"
#include "shading/shot/shot_images.h"

namespace ferry {
namespace {

BlobId blob_named(const std::string& image) {
  if (const std::optional<BlobId> id = parse_blob_reference(image)) return *id;
  throw BadInput("the shot names the file {}, which was not loaded with it", image);
}

// Only a shot that converts its colours to ACEScg has room for a wide image.
TexelImage within_gamut(TexelImage image, const Shot& shot) {
  const bool is_acescg = shot.color_space == ColorSpace::kAcescg;
  if (image.format != TexelFormat::kWideRgbe || (is_acescg && shot.convert_colors)) return image;
  if (!is_acescg) {
    for (uint32_t& texel : image.texels)
      texel = encode_texel(TexelFormat::kRgbe, decode_texel(image.format, texel));
  }
  image.format = TexelFormat::kRgbe;
  return image;
}

}  // namespace

FrameCore::FrameCore(std::shared_ptr<const SceneIndex> index, const Shot& shot,
                     const BlobLoader& load_blob)
    : scene(std::move(index)),
      grid(scene->grid().is_wide() ? scene->grid() : grid_for_lights(shot, scene->origin())),
      groups(shot),
      materials(overrides_by_name(shot, scene->names().materials), ColorConversion(shot)),
      objects(shot, scene->names().objects, materials),
      lights(
          shot.lights, scene->lights(), scene->origin(),
          [&](const std::string& image) {
            return within_gamut(decode_image_blob(load_blob(blob_named(image)), image), shot);
          },
          LightControls(
              shot, [this](NameKey object) { return objects.visibility_of_shot_light(object); },
              objects.receivers()),
          [this](const EmissiveTriangle& row) { return !objects.is_hidden(row.object); },
          {grid, scene->light_anchors(), shot.camera.position}, scene->light_motions(),
          baked_glows(shot, scene->names().objects)) {}

Frame::Frame(std::shared_ptr<const SceneIndex> index, Shot settings, const BlobLoader& load_blob,
             std::shared_ptr<const Bytes> table)
    : Frame{std::make_shared<const FrameCore>(std::move(index), settings, load_blob),
            std::move(settings), std::move(table)} {}  // The braces keep these in order.

Frame::Frame(std::shared_ptr<const FrameCore> shared, Shot settings,
             std::shared_ptr<const Bytes> table)
    : core(std::move(shared)),
      shot(std::move(settings)),
      film(shot),
      camera(shot, scene->origin(), grid.is_wide()) {
  // A film that tells no groups apart takes the light of any.
  FERRY_ASSERT(film.groups().names() == core->groups.names() ||
               (film.summed_groups() == 1 && !film.paths()));
  if (shot.is_training) cells = std::make_shared<const CellGrid>(shot, scene->origin());
  if (!uses_light_cache(shot)) return;
  if (!table) throw BadInput("the shot's light cache has not been trained");
  const Shot training = training_shot(bare_shot(shot));
  const auto cache = std::make_shared<const LightCache>(training, std::move(table));
  if (cache->empty()) return;
  light_cache = cache;
  cells = std::make_shared<const CellGrid>(training, scene->origin());
}

std::vector<BlobId> shot_blobs(const Shot& shot) {
  std::vector<BlobId> blobs;
  std::set<BlobId> seen;
  for_each_image(shot, [&](const std::string& image, ShotFile /*kind*/) {
    const BlobId id = blob_named(image);
    if (seen.insert(id).second) blobs.push_back(id);
  });
  return blobs;
}

}  // namespace ferry
