#pragma once

#include <optional>
#include <set>

#include "base/hash.h"
#include "base/system/source_version.h"
#include "base/system/temporary_file.h"
#include "import/shot_files.h"

namespace ferry {

// The images and IES profiles of a sequence's frames. Each file is read once, for the first frame
// that names it. Only the latest frame's are in memory, and the rest wait in a temporary folder.
class SequenceFiles {
 public:
  // Notes how the files are now that the keys in a shot file's text name.
  void foresee(std::string_view text, const std::filesystem::path& base);
  // As `load_shot_files`. Throws BadInput for a file that has been replaced before its first frame,
  // if one of an earlier frame has been too: the frames would then be of two sets of images.
  ShotFileCache::Blobs load(Shot& shot, const std::filesystem::path& base);
  const SourceVersion& version() const { return version_; }

 private:
  Bytes load_first(const std::filesystem::path& path, ShotFile kind);
  void hold(const std::set<BlobId>& ids, std::map<BlobId, Bytes> at_hand);
  std::filesystem::path place_of(const BlobId& id);

  std::map<std::pair<std::filesystem::path, ShotFile>, BlobId> ids_;
  std::set<BlobId> held_ids_;
  ShotFileCache::Blobs held_ = std::make_shared<const std::vector<Bytes>>();
  std::optional<TemporaryDraft> set_aside_;
  std::map<std::filesystem::path, std::optional<FileVersions::Version>> foreseen_;
  SourceVersion version_;
};

}  // namespace ferry
