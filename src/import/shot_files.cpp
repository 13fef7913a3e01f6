#include "import/shot_files.h"

#include <map>
#include <set>

#include "base/system/file_versions.h"
#include "base/system/stamp.h"
#include "import/ies_file.h"
#include "import/image_file.h"
#include "import/sky_layout.h"
#include "scene/image_blob.h"

namespace ferry {
namespace {

// Each place where the shot names a file by its path.
std::vector<std::string*> paths_in(Shot& shot) {
  std::vector<std::string*> paths;
  for_each_image(shot, [&](std::string& name, ShotFile /*kind*/) {
    if (!parse_blob_reference(name)) paths.push_back(&name);
  });
  return paths;
}

}  // namespace

Bytes load_shot_file(const std::filesystem::path& path, ShotFile kind) {
  const ByteSource file = ByteSource::of_file(path);
  if (kind == ShotFile::kIesProfile) return encode_image_blob(decode_ies(file));
  const std::string layout = kind == ShotFile::kPicture ? "" : probe_image(file).sky_layout;
  if (kind == ShotFile::kEqualAreaSky && !layout.empty()) {
    throw BadInput("{}: has the layout {:?}, so its mapping cannot be equal_area", file.name(),
                   layout.substr(0, 80));
  }
  return encode_image_blob(as_latitude_longitude(decode_picture(file), layout, file.name()));
}

std::vector<Bytes> load_shot_files(Shot& shot, const std::filesystem::path& base) {
  std::vector<Bytes> blobs;
  std::set<BlobId> loaded;
  std::map<std::pair<std::string, ShotFile>, BlobId> blob_of_file;  // Many lights may share a file.
  for_each_image(shot, [&](std::string& name, ShotFile kind) {
    if (parse_blob_reference(name)) return;
    const auto [entry, is_new] = blob_of_file.try_emplace({name, kind});
    if (is_new) {
      Bytes blob = load_shot_file(base / name, kind);
      entry->second = BlobId::of(blob);
      if (loaded.insert(entry->second).second) blobs.push_back(std::move(blob));
    }
    name = blob_reference(entry->second);
  });
  return blobs;
}

ShotFileCache::Blobs ShotFileCache::load(Shot& shot, const std::filesystem::path& base) {
  const FileVersions::Aside aside;
  Stamps stamps;
  for (const std::string* path : paths_in(shot)) stamps.try_emplace(base / *path);
  for (auto& [file, stamp] : stamps) stamp = Stamp::of_file(file).exact;
  watched_.insert(stamps.begin(), stamps.end());
  if (stamps != loaded_) {
    loaded_ = std::move(stamps);
    blobs_ = nullptr;
  }
  const std::vector<std::string*> paths = paths_in(shot);
  std::vector<std::filesystem::path> files;
  files.reserve(paths.size());
  for (const std::string* path : paths) files.push_back(base / *path);
  if (files != files_) {
    files_ = std::move(files);
    blobs_ = nullptr;
  }
  if (!blobs_) {
    blobs_ = std::make_shared<const std::vector<Bytes>>(load_shot_files(shot, base));
    references_.clear();
    for (const std::string* path : paths) references_.push_back(*path);
  }
  for (size_t index = 0; index < paths.size(); ++index) *paths[index] = references_[index];
  return blobs_;
}

bool ShotFileCache::poll() {
  const FileVersions::Aside aside;
  bool has_changed = false;
  for (auto& [file, known] : watched_) {
    const uint64_t stamp = Stamp::of_file(file).exact;
    if (stamp != known) has_changed = true;
    known = stamp;
  }
  return has_changed;
}

}  // namespace ferry
