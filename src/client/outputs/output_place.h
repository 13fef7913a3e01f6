#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <set>

#include "base/error.h"
#include "base/system/file.h"

namespace ferry {

// The bytes of a file or an object.
struct ReadableBytes {
  static ReadableBytes of(const File& file) {
    return {file.size(), std::bind_front(&File::read_at, &file)};
  }

  uint64_t size = 0;
  std::function<void(uint64_t offset, std::span<uint8_t> into)> read;
};

// The writer may never write that file. Anything else that is in its way may yet be cleared away.
class ForbiddenFile : public BadInput {
 public:
  using BadInput::BadInput;
};

// A folder or a bucket of finished frames. It keeps a short label with each file. Its calls block,
// and many threads may make them at once. They throw an Error that names the path, which is
// BadInput if something is in the way of that file.
class OutputPlace {
 public:
  struct Found {
    std::optional<ReadableBytes> bytes;  // Nothing if it is archived, or not for the farm to read.
    std::string label;
  };
  struct Replacement {
    // Writes the whole file under that new name, and returns its label.
    std::function<std::string(const std::filesystem::path& draft)> make;
    // It is asked just before the file appears, with the one that it would replace, or null. No
    // other writer's file can come in between, however long that takes.
    std::function<bool(const Found*)> may_go_on;
    // A request to replace the present file may still be on its way.
    bool is_contested = false;
    // For so long, another process's request may yet arrive.
    std::chrono::nanoseconds doubted_for{};
    // Whether that file was written by an earlier sequence. It may be asked long after the put.
    std::function<bool(const Found&)> is_earlier;
  };

  virtual ~OutputPlace() = default;

  // Names the mounts that a call may pass through. This one never blocks.
  virtual std::set<std::string> mounts() { return {}; }
  // It changes nothing, and looks at no file's bytes.
  virtual void inspect(const std::string& path) = 0;
  // Calls `take` if there is such a file.
  virtual void read(const std::string& path, const std::function<void(const Found&)>& take) = 0;
  // Ends the writes of that path that are under way, or waits for them, as far as it can. The file
  // that it then has is durable.
  virtual void settle(const std::string& path) = 0;
  virtual void put(const std::string& path, const Replacement& replacement) = 0;
};

// The folder must exist, so that a share which is not mounted is not taken for an empty one. No
// link under it is followed. New files and folders get the permissions and the group of the folder
// above them.
std::unique_ptr<OutputPlace> open_output_folder(std::filesystem::path folder);
// `location` is s3://BUCKET/PREFIX, which is reached as a store is.
std::unique_ptr<OutputPlace> open_output_bucket(const std::string& location);

}  // namespace ferry
