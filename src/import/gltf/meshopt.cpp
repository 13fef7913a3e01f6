#include "import/gltf/meshopt.h"

#include <meshoptimizer.h>

#include <cstring>

#include "base/math/vector.h"

namespace ferry::gltf {
namespace {

constexpr uint64_t kMaxPackedStride = 256;

// Unfolds unit vectors from an octahedron. The library would do so with an approximate reciprocal
// square root, whose bits differ between makers of CPUs.
template <typename Component>
void decode_octahedral(Bytes& bytes) {
  std::array<Component, 4> element;
  for (size_t at = 0; at < bytes.size(); at += sizeof(element)) {
    std::memcpy(element.data(), &bytes[at], sizeof(element));
    Vec3d v{1.0 * element[0], 1.0 * element[1], 1.0 * element[2]};
    v.z -= std::abs(v.x) + std::abs(v.y);
    for (int axis = 0; axis < 2; ++axis) v[axis] += min(v.z, 0.0) * (v[axis] < 0 ? -1 : 1);
    v = normalize_or(v, {}) * static_cast<double>(std::numeric_limits<Component>::max());
    for (int axis = 0; axis < 3; ++axis)
      element[axis] = static_cast<Component>(std::round(v[axis]));
    std::memcpy(&bytes[at], element.data(), sizeof(element));
  }
}

void undo_filter(const Json& filter, uint64_t stride, Bytes& bytes) {
  const std::string name = filter.text_or("NONE");
  if (name == "OCTAHEDRAL" && stride == 4) return decode_octahedral<int8_t>(bytes);
  if (name == "OCTAHEDRAL" && stride == 8) return decode_octahedral<int16_t>(bytes);
  if (name == "QUATERNION" && stride == 8) {
    meshopt_decodeFilterQuat(bytes.data(), bytes.size() / stride, stride);
  } else if (name == "EXPONENTIAL") {
    meshopt_decodeFilterExp(bytes.data(), bytes.size() / stride, stride);
  } else if (name != "NONE") {
    filter.fail("Ferry has no filter {} for elements of {} bytes", name, stride);
  }
}

}  // namespace

// The library asserts that the count and the stride suit the mode, so those are checked first.
ByteSource decode_meshopt(const Json& extension, const ByteSource& compressed,
                          DecodedStore& store) {
  const std::string& mode = extension["mode"].text();
  const uint64_t count = extension["count"].integer();
  const uint64_t stride = extension["byteStride"].integer();
  const bool is_index_size = stride == 2 || stride == 4;
  decltype(&meshopt_decodeVertexBuffer) decode = nullptr;
  if (mode == "ATTRIBUTES" && stride % 4 == 0 && stride > 0 && stride <= kMaxPackedStride) {
    decode = meshopt_decodeVertexBuffer;
  } else if (mode == "TRIANGLES" && is_index_size && count % 3 == 0) {
    decode = meshopt_decodeIndexBuffer;
  } else if (mode == "INDICES" && is_index_size) {
    decode = meshopt_decodeIndexSequence;
  }
  if (decode == nullptr || count == 0 || count > UINT32_MAX) {
    extension.fail("the mode {} cannot have {} elements of {} bytes", mode, count, stride);
  }
  store.require_room(extension, compressed.size() + count * stride);

  const Bytes input = compressed.read(0, compressed.size());
  Bytes output(count * stride);
  if (decode(output.data(), count, stride, input.data(), input.size()) != 0) {
    extension.fail("its data is damaged, or of a later version of meshopt than Ferry reads");
  }
  if (mode == "ATTRIBUTES") undo_filter(extension["filter"], stride, output);
  return store.keep(output, extension.place());
}

}  // namespace ferry::gltf
