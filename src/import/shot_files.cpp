#include "import/shot_files.h"

#include <set>

#include "import/image_file.h"
#include "scene/image_blob.h"

namespace ferry {

std::vector<Bytes> load_shot_files(Shot& shot, const std::filesystem::path& base) {
  std::vector<Bytes> blobs;
  std::set<BlobId> loaded;
  for (Light& light : shot.lights) {
    auto* environment = std::get_if<EnvironmentLight>(&light.source);
    if (environment == nullptr || environment->image.empty()) continue;
    if (parse_blob_reference(environment->image)) continue;

    const ByteSource file = ByteSource::of_file(base / environment->image);
    Bytes blob = encode_image_blob(decode_image(file, kColorImage));
    const BlobId id = BlobId::of(blob);
    environment->image = blob_reference(id);
    if (loaded.insert(id).second) blobs.push_back(std::move(blob));
  }
  return blobs;
}

}  // namespace ferry
