#include "import/gltf/accessor.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "base/units.h"

namespace ferry::gltf {
namespace {

using enum Accessor::ComponentType;

constexpr uint64_t kMaxStride = 252;
constexpr uint32_t kSparseBlock = 4096;
// Elements are read together while the gaps between them cost less than another system call.
constexpr uint64_t kMaxGapBytes = 4 * kKilobyte;
constexpr uint64_t kMaxReadBytes = 128 * kKilobyte;
// An accessor with no buffer view takes no room, so its count needs a limit of its own.
constexpr uint64_t kFreeElements = 1 << 16;

uint32_t bytes_of_component(uint64_t type, const Json& place) {
  switch (type) {
    case kByte:
    case kUnsignedByte: return 1;
    case kShort:
    case kUnsignedShort: return 2;
    case kUnsignedInt:
    case kFloat: return 4;
    default: place.fail("{} is not a component type", type);
  }
}

uint32_t bytes_of_component(const Json& type) { return bytes_of_component(type.integer(), type); }

uint32_t count_of(const Json& count, uint64_t limit) {
  limit = min<uint64_t>(limit, std::numeric_limits<uint32_t>::max());
  if (count.integer() > limit) {
    count.fail("{} is out of range: the most here is {}", count.integer(), limit);
  }
  return static_cast<uint32_t>(count.integer());
}

// The bytes that `user` means by its bufferView and byteOffset.
ByteSource bytes_used(const Document& document, const Json& user, uint64_t length) {
  const Json view = user["bufferView"].element_of(document["bufferViews"]);
  const ByteSource bytes = document.bytes_of_view(view);
  const uint64_t offset = user["byteOffset"].integer_or(0);
  if (!bytes.contains(offset, length)) {
    user.fail("{} bytes from byte {} are out of range: its buffer view has {}", length, offset,
              bytes.size());
  }
  return bytes.slice(offset, length, user.place());
}

template <typename Stored, typename Wanted>
std::vector<Wanted> converted(const Bytes& bytes) {
  std::vector<Wanted> values(bytes.size() / sizeof(Stored));
  for (size_t i = 0; i < values.size(); ++i) {
    Stored stored;
    std::memcpy(&stored, &bytes[i * sizeof(Stored)], sizeof(Stored));
    values[i] = static_cast<Wanted>(stored);
  }
  return values;
}

std::vector<uint32_t> unsigned_values(const Bytes& bytes, uint32_t bytes_each) {
  return bytes_each == 1   ? converted<uint8_t, uint32_t>(bytes)
         : bytes_each == 2 ? converted<uint16_t, uint32_t>(bytes)
                           : converted<uint32_t, uint32_t>(bytes);
}

template <typename Stored>
std::vector<float> dequantized(const Bytes& bytes, bool normalized) {
  std::vector<float> values = converted<Stored, float>(bytes);
  if (normalized) {
    const auto top = static_cast<float>(std::numeric_limits<Stored>::max());
    for (float& value : values) value = max(value / top, -1.0f);
  }
  return values;
}

}  // namespace

std::vector<uint32_t> consecutive_ids(uint32_t first, uint32_t count) {
  std::vector<uint32_t> ids(count);
  std::iota(ids.begin(), ids.end(), first);
  return ids;
}

uint32_t Accessor::components_of(const Json& type,
                                 std::initializer_list<std::string_view> allowed) {
  const std::string& name = type.text();
  if (std::ranges::find(allowed, name) == allowed.end()) {
    type.fail("must be {}, and is {}", *allowed.begin(), name);
  }
  if (name == "SCALAR") return 1;
  const uint32_t side = name.back() - '0';
  return name.starts_with("MAT") ? side * side : side;
}

Accessor::Accessor(Json json, uint64_t component_type, uint32_t components, ByteSource elements)
    : json_(std::move(json)),
      component_type_(component_type),
      component_bytes_(bytes_of_component(component_type, json_)),
      components_(components),
      count_(elements.size() / element_bytes()),
      normalized_(json_["normalized"].boolean_or(false)),
      stride_(element_bytes()),
      dense_(std::move(elements)) {}

Accessor::Accessor(const Document& document, const Json& reference,
                   std::initializer_list<std::string_view> types)
    : json_(reference.element_of(document["accessors"])),
      component_type_(json_["componentType"].integer()),
      component_bytes_(bytes_of_component(json_["componentType"])),
      components_(components_of(json_["type"], types)),
      count_(count_of(json_["count"],
                      json_["bufferView"] ? UINT32_MAX : document.buffer_bytes() + kFreeElements)),
      normalized_(json_["normalized"].boolean_or(false)) {
  if (json_["bufferView"] && count_ > 0) {
    const Json stride = json_["bufferView"].element_of(document["bufferViews"])["byteStride"];
    stride_ = stride.integer_or(0) == 0 ? element_bytes() : stride.integer();
    if (stride_ < element_bytes() || stride_ > kMaxStride) {
      stride.fail("must be from {} to {}, and is {}", element_bytes(), kMaxStride, stride_);
    }
    dense_ = bytes_used(document, json_, (count_ - 1) * stride_ + element_bytes());
  }
  if (json_["sparse"]) find_sparse(document);
}

void Accessor::find_sparse(const Document& document) {
  const Json sparse = json_["sparse"];
  const uint32_t count = count_of(sparse["count"], count_);
  const uint32_t index_bytes = bytes_of_component(sparse["indices"]["componentType"]);
  ByteSource indices = bytes_used(document, sparse["indices"], uint64_t{count} * index_bytes);
  ByteSource values = bytes_used(document, sparse["values"], uint64_t{count} * element_bytes());
  sparse_ = std::make_shared<const Sparse>(
      Sparse{count, index_bytes, std::move(indices), std::move(values)});

  int64_t previous = -1;
  for (uint32_t block = 0; uint64_t{block} * kSparseBlock < count; ++block) {
    for (const uint32_t id : sparse_ids(block)) {
      if (id <= previous || id >= count_) {
        sparse["indices"].fail("{} is out of order, or out of range of {} elements", id, count_);
      }
      previous = id;
    }
    sparse_block_ends_.push_back(static_cast<uint32_t>(previous));
  }
}

std::vector<uint32_t> Accessor::sparse_ids(uint32_t block) const {
  const uint64_t first = uint64_t{block} * kSparseBlock;
  const uint64_t count = min<uint64_t>(kSparseBlock, sparse_->count - first);
  const uint32_t each = sparse_->index_bytes;
  return unsigned_values(sparse_->indices.read(first * each, count * each), each);
}

void Accessor::gather_dense(ElementIds ids, uint8_t* into) const {
  const ByteSource source = dense_->held_open();
  Bytes window;
  for (size_t first = 0, end = 0; first < ids.size(); first = end) {
    const auto distance = [&](size_t from, size_t to) { return (ids[to] - ids[from]) * stride_; };
    for (end = first + 1; end < ids.size(); ++end) {
      if (distance(end - 1, end) > kMaxGapBytes || distance(first, end) > kMaxReadBytes) break;
    }
    window.resize(distance(first, end - 1) + element_bytes());
    source.read_at(ids[first] * stride_, window);
    for (size_t i = first; i < end; ++i) {
      into = std::copy_n(&window[distance(first, i)], element_bytes(), into);
    }
  }
}

void Accessor::substitute_sparse(ElementIds ids, uint8_t* into) const {
  const size_t each = element_bytes();
  const std::vector<uint32_t>& ends = sparse_block_ends_;
  for (size_t i = 0; i < ids.size();) {
    const auto block = static_cast<uint32_t>(std::ranges::lower_bound(ends, ids[i]) - ends.begin());
    if (block == ends.size()) return;
    const std::vector<uint32_t> changed = sparse_ids(block);
    const Bytes values = sparse_->values.read(each * block * kSparseBlock, each * changed.size());
    for (; i < ids.size() && ids[i] <= ends[block]; ++i) {
      const auto found = std::ranges::lower_bound(changed, ids[i]);
      if (found == changed.end() || *found != ids[i]) continue;
      std::copy_n(&values[(found - changed.begin()) * each], each, into + i * each);
    }
  }
}

Bytes Accessor::gather(ElementIds ids) const {
  FERRY_ASSERT(ids.empty() || ids.back() < count_);
  Bytes elements(ids.size() * element_bytes());
  if (dense_) gather_dense(ids, elements.data());
  if (sparse_) substitute_sparse(ids, elements.data());
  return elements;
}

std::vector<float> Accessor::unchecked_floats(ElementIds ids) const {
  const Bytes bytes = gather(ids);
  switch (component_type_) {
    case kByte: return dequantized<int8_t>(bytes, normalized_);
    case kUnsignedByte: return dequantized<uint8_t>(bytes, normalized_);
    case kShort: return dequantized<int16_t>(bytes, normalized_);
    case kUnsignedShort: return dequantized<uint16_t>(bytes, normalized_);
    case kUnsignedInt: return dequantized<uint32_t>(bytes, normalized_);
    default: break;
  }
  return converted<float, float>(bytes);
}

std::vector<float> Accessor::floats(ElementIds ids) const {
  std::vector<float> values = unchecked_floats(ids);
  for (size_t i = 0; i < values.size(); ++i) {
    if (!std::isfinite(values[i]))
      json_.fail("element {} is NaN or infinite", ids[i / components_]);
  }
  return values;
}

std::vector<uint32_t> Accessor::indices(ElementIds ids, uint64_t limit) const {
  if (component_type_ == kByte || component_type_ == kShort || component_type_ == kFloat) {
    json_["componentType"].fail("indices must be unsigned integers");
  }
  std::vector<uint32_t> values = unsigned_values(gather(ids), component_bytes_);
  for (size_t i = 0; i < values.size(); ++i) {
    if (values[i] >= limit) {
      json_.fail("the index {} in element {} is out of range: it must be below {}", values[i],
                 ids[i / components_], limit);
    }
  }
  return values;
}

}  // namespace ferry::gltf
