#include "render/frame.h"

#include <set>

#include "render/shade/light_grid.h"
#include "render/shot_names.h"
#include "scene/image_blob.h"
#include "shading/shot/shot_images.h"

namespace ferry {
namespace {

BlobId blob_named(const std::string& image) {
  if (const std::optional<BlobId> id = parse_blob_reference(image)) return *id;
  throw BadInput("the shot names the file {}, which was not loaded with it", image);
}

}  // namespace

Frame::Frame(std::shared_ptr<const SceneIndex> index, Shot settings, const BlobLoader& load_blob)
    : scene(std::move(index)),
      shot(std::move(settings)),
      grid(scene->grid().is_wide() ? scene->grid() : grid_for_lights(shot, scene->origin())),
      film(shot),
      camera(shot, scene->origin(), grid.is_wide()),
      materials(shot.materials, colors),
      objects(shot, scene->names().objects, materials),
      lights(
          shot.lights, scene->lights(), scene->origin(),
          [&](const std::string& image) {
            return decode_image_blob(load_blob(blob_named(image)), image);
          },
          LightControls(shot, objects.visibility_of_shot_lights(), objects.receivers()),
          [this](const EmissiveTriangle& row) { return !objects.is_hidden(row.object); },
          {grid, scene->light_anchors(), shot.camera.position}) {
  check_material_names(shot, scene->names().materials);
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
