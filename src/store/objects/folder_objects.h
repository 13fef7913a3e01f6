#pragma once

#include <filesystem>

#include "base/system/file.h"
#include "store/objects/blocking_objects.h"

namespace ferry {

// Objects as files under a folder that many machines share. It never makes that folder, and while
// the folder is absent every call is kUnavailable. Nothing stays in the page cache.
//
// Each answer is true of the one volume that it names, whatever is mounted meanwhile, and no
// absence is taken from the cache of an NFS client.
class FolderObjects final : public BlockingObjects {
 public:
  explicit FolderObjects(std::filesystem::path root) : root_(std::move(root)) {}

  Answer put(const std::string& key, ByteView bytes, CallProgress& progress) override;
  Answer get(const std::string& key, std::optional<Range> range, CallProgress& progress) override;
  // It also deletes the drafts that it comes across, if their writers died a day or more ago.
  Answer list(const std::string& prefix, const std::string& after, CallProgress& progress) override;
  Answer remove(const std::string& key, CallProgress& progress) override;

 private:
  File open_root() const;
  void make_folders_of(const std::string& key) const;

  const std::filesystem::path root_;
};

}  // namespace ferry
