#pragma once

#include <string>
#include <vector>

#include "import/input_stream.h"

namespace ferry {

enum class PlyType { kInt8, kUint8, kInt16, kUint16, kInt32, kUint32, kFloat32, kFloat64 };

constexpr size_t size_of(PlyType type) {
  constexpr size_t kSizes[] = {1, 1, 2, 2, 4, 4, 4, 8};
  return kSizes[static_cast<int>(type)];
}

struct PlyProperty {
  std::string name;
  PlyType type = PlyType::kFloat32;
  bool is_list = false;
  PlyType length_type = PlyType::kUint8;
};

struct PlyElement {
  std::string name;
  uint32_t count = 0;
  std::vector<PlyProperty> properties;
};

struct PlyHeader {
  enum class Format { kAscii, kLittleEndian, kBigEndian };

  Format format = Format::kAscii;
  std::vector<PlyElement> elements;  // With different names.
  uint32_t lines = 0;

  const PlyElement* find(std::string_view name) const;
};

// Leaves the stream at the first byte of data. Throws BadInput with the file and line.
PlyHeader read_ply_header(InputStream& input);

}  // namespace ferry
