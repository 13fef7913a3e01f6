#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "shading/shot/shot_images.h"

namespace ferry {

// Returns the blob of an image or an IES profile.
Bytes load_shot_file(const std::filesystem::path& path, ShotFile kind);

// Loads every image and IES profile that the shot names by a path, which may be relative to `base`,
// and makes the shot name its blob instead. Returns those blobs, each once.
std::vector<Bytes> load_shot_files(Shot& shot, const std::filesystem::path& base);

// Does the same for one shot after another, but decodes nothing while they name the same files and
// none of those has changed.
class ShotFileCache {
 public:
  using Blobs = std::shared_ptr<const std::vector<Bytes>>;

  Blobs load(Shot& shot, const std::filesystem::path& base);

  // Whether a file that any shot has named has been written, made or removed. Each change is
  // reported once, even if that shot could not be loaded, or a later `load` has met the change.
  bool poll();
  // `poll` then heeds only the files of later shots.
  void stop_watching() { watched_.clear(); }

 private:
  using Stamps = std::map<std::filesystem::path, uint64_t>;

  Stamps watched_;
  std::vector<std::filesystem::path> files_;  // One for each place where the shot names a file.
  Stamps loaded_;
  std::vector<std::string> references_;  // To the blob of each of `files_`.
  Blobs blobs_;                          // Null if the files have to be loaded again.
};

}  // namespace ferry
