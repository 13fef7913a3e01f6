#pragma once

#include "import/gltf/document.h"

namespace ferry::gltf {

// Positions in an accessor, in increasing order.
using ElementIds = std::span<const uint32_t>;

std::vector<uint32_t> consecutive_ids(uint32_t first, uint32_t count);

// A typed array in a buffer, of which only the elements asked for are read. Any thread may read.
class Accessor {
 public:
  enum ComponentType : uint64_t {
    kByte = 5120,
    kUnsignedByte = 5121,
    kShort = 5122,
    kUnsignedShort = 5123,
    kUnsignedInt = 5125,
    kFloat = 5126,
  };

  // Of a type such as "VEC3", which must be one of those allowed.
  static uint32_t components_of(const Json& type, std::initializer_list<std::string_view> allowed);

  // The accessor whose index is `reference`. Its type must be one of `types`, such as "VEC3", and
  // all of it must lie in its buffer.
  Accessor(const Document& document, const Json& reference,
           std::initializer_list<std::string_view> types);
  // Of elements that were decompressed, and lie one after another.
  Accessor(Json json, uint64_t component_type, uint32_t components, ByteSource elements);

  // Whether the file has its elements. If not, they are all zero.
  bool has_data() const { return dense_ || sparse_ || count_ == 0; }
  uint32_t count() const { return count_; }
  uint32_t components() const { return components_; }
  const Json& json() const { return json_; }

  // Every component of each element, normalised if the accessor says so. All are finite.
  std::vector<float> floats(ElementIds ids) const;
  // The same, but it lets NaN and infinity through.
  std::vector<float> unchecked_floats(ElementIds ids) const;
  // For an accessor of unsigned integers, all of which must be below `limit`.
  std::vector<uint32_t> indices(ElementIds ids, uint64_t limit) const;

 private:
  struct Sparse {
    uint32_t count;
    uint32_t index_bytes;
    ByteSource indices;
    ByteSource values;
  };

  uint32_t element_bytes() const { return components_ * component_bytes_; }
  void find_sparse(const Document& document);
  std::vector<uint32_t> sparse_ids(uint32_t block) const;

  Bytes gather(ElementIds ids) const;
  void gather_dense(ElementIds ids, uint8_t* into) const;
  void substitute_sparse(ElementIds ids, uint8_t* into) const;

  Json json_;
  uint64_t component_type_;
  uint32_t component_bytes_;
  uint32_t components_;
  uint32_t count_;
  bool normalized_;
  uint64_t stride_ = 0;
  std::optional<ByteSource> dense_;  // Without it, elements are zero.
  std::shared_ptr<const Sparse> sparse_;
  std::vector<uint32_t> sparse_block_ends_;  // The last id of each block of substitutions.
};

}  // namespace ferry::gltf
