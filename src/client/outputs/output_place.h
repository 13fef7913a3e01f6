#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "protocol/outputs.h"

namespace ferry {

// A folder or a bucket of finished frames. Its calls block, and many threads may make them at once.
// They throw an Error that names the path.
class OutputPlace {
 public:
  // Writes the whole image to a new file of that name, with a blank hallmark if it is an EXR.
  using Make = std::function<void(const std::filesystem::path& draft)>;

  virtual ~OutputPlace() = default;

  // Throws BadInput if something is in the way of that file. It changes nothing.
  virtual void inspect(const std::string& path) = 0;
  virtual bool has(const Outputs::Target& target) = 0;
  // `confirm` is called just before the file appears, and throws if it no longer should.
  virtual void put(const Outputs::Target& target, const Make& make,
                   const std::function<void()>& confirm) = 0;
};

// The folder must exist, so that a share which is not mounted is not taken for an empty one. No
// link under it is followed. New files and folders get the permissions of the folder above them.
std::unique_ptr<OutputPlace> open_output_folder(std::filesystem::path folder);
// `location` is s3://BUCKET/PREFIX, which is reached as a store is.
std::unique_ptr<OutputPlace> open_output_bucket(const std::string& location);

}  // namespace ferry
