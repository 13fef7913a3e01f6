#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "shading/shot.h"

namespace ferry {

// Loads every image that the shot names by a path, which may be relative to `base`, and makes the
// shot name its blob instead. Returns those blobs, each once.
std::vector<Bytes> load_shot_files(Shot& shot, const std::filesystem::path& base);

// Does the same for one shot after another, but decodes nothing while they name the same files and
// none of those has changed.
class ShotFileCache {
 public:
  using Blobs = std::shared_ptr<const std::vector<Bytes>>;

  Blobs load(Shot& shot, const std::filesystem::path& base);

 private:
  std::vector<std::pair<std::filesystem::path, std::filesystem::file_time_type>> files_;
  std::vector<std::string> references_;  // To the blob of each of those.
  Blobs blobs_ = std::make_shared<const std::vector<Bytes>>();
};

}  // namespace ferry
