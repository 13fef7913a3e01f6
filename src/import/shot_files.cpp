#include "import/shot_files.h"

#include <set>

#include "import/image_file.h"
#include "scene/image_blob.h"

namespace ferry {
namespace {

// Each place where the shot names a file by its path.
std::vector<std::string*> paths_in(Shot& shot) {
  std::vector<std::string*> paths;
  for (Light& light : shot.lights) {
    auto* environment = std::get_if<EnvironmentLight>(&light.source);
    if (environment == nullptr || environment->image.empty()) continue;
    if (!parse_blob_reference(environment->image)) paths.push_back(&environment->image);
  }
  return paths;
}

}  // namespace

std::vector<Bytes> load_shot_files(Shot& shot, const std::filesystem::path& base) {
  std::vector<Bytes> blobs;
  std::set<BlobId> loaded;
  for (std::string* path : paths_in(shot)) {
    Bytes blob = encode_image_blob(decode_image(ByteSource::of_file(base / *path), kColorImage));
    const BlobId id = BlobId::of(blob);
    *path = blob_reference(id);
    if (loaded.insert(id).second) blobs.push_back(std::move(blob));
  }
  return blobs;
}

ShotFileCache::Blobs ShotFileCache::load(Shot& shot, const std::filesystem::path& base) {
  const std::vector<std::string*> paths = paths_in(shot);
  decltype(files_) files;
  for (const std::string* path : paths) {
    std::error_code ignored;  // Loading a file that is missing says so better.
    files.emplace_back(base / *path, std::filesystem::last_write_time(base / *path, ignored));
  }
  if (files != files_) {
    blobs_ = std::make_shared<const std::vector<Bytes>>(load_shot_files(shot, base));
    files_ = std::move(files);
    references_.clear();
    for (const std::string* path : paths) references_.push_back(*path);
  }
  for (size_t index = 0; index < paths.size(); ++index) *paths[index] = references_[index];
  return blobs_;
}

}  // namespace ferry
