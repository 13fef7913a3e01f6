#include "render/frame.h"

#include <algorithm>

#include "scene/image_blob.h"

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
      film(shot),
      camera(shot, scene->origin()),
      objects(shot, scene->names().objects),
      lights(
          shot.lights, scene->lights(), scene->origin(),
          [&](const std::string& image) {
            return decode_image_blob(load_blob(blob_named(image)), image);
          },
          LightControls(shot),
          [this](const EmissiveTriangle& row) { return !objects.may_hide(row); }),
      materials(shot.materials) {}

std::vector<BlobId> shot_blobs(const Shot& shot) {
  std::vector<BlobId> blobs;
  for (const Light& light : shot.lights) {
    const auto* environment = std::get_if<EnvironmentLight>(&light.source);
    if (environment == nullptr || environment->image.empty()) continue;
    const BlobId id = blob_named(environment->image);
    if (std::ranges::find(blobs, id) == blobs.end()) blobs.push_back(id);
  }
  return blobs;
}

}  // namespace ferry
