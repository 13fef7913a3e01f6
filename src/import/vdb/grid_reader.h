#pragma once

#include <map>
#include <optional>

#include "base/math/transform.h"
#include "base/system/child_process.h"
#include "base/system/stamp.h"
#include "import/vdb/wire.h"

namespace ferry::vdb {

struct GridName {
  std::string path;
  uint64_t offset;  // Of the OpenVDB file, if the path is of a package.
  std::string grid;
  std::string field_class{};  // These two are as in wire.h, and may be empty.
  std::vector<double> transform{};
};

// Reads some grids together, a cube at a time, from a child process: see wire.h. What is wrong with
// a file is a BadInput that names it.
class GridReader {
 public:
  // The fields are moved along the velocity, which has no, one or three grids, for so many seconds.
  // `is_zero_empty` is ZERO of wire.h.
  GridReader(std::span<const GridName> fields, std::span<const GridName> velocity, double seconds,
             bool is_zero_empty, uint64_t memory);

  const Header& header() const { return header_; }
  Transform to_world() const { return std::bit_cast<Transform>(header_.to_world); }

  // Nothing after the last.
  std::optional<Cube> next();
  // Of that cube.
  std::span<const float> floats() const { return floats_; }

 private:
  template <typename T>
  bool read(std::span<T> records);
  void require_unchanged() const;
  void require_success();

  const std::map<std::string, Stamp> stamps_;  // Of the files, before the child starts.
  std::string files_;
  File complaint_ = create_file_in_memory("complaint");
  std::pair<File, std::optional<File>> pipe_ = create_pipe();
  ChildProcess child_;
  Header header_{};
  std::vector<float> floats_;
};

}  // namespace ferry::vdb
