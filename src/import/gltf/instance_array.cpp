#include "import/gltf/instance_array.h"

#include "import/gltf/node_tree.h"

namespace ferry::gltf {

InstanceArray::InstanceArray(const Document& document, const Json& extension) {
  const Json attributes = extension["attributes"];
  std::optional<uint32_t> count;
  const auto find = [&](std::string_view name, std::string_view type) -> std::optional<Accessor> {
    if (!attributes[name]) return std::nullopt;
    Accessor accessor(document, attributes[name], {type});
    if (count && *count != accessor.count()) {
      attributes[name].fail("has {} elements for {} instances", accessor.count(), *count);
    }
    count = accessor.count();
    return accessor;
  };
  translations_ = find("TRANSLATION", "VEC3");
  rotations_ = find("ROTATION", "VEC4");
  scales_ = find("SCALE", "VEC3");
  count_ = count.value_or(1);
}

std::vector<Transform> InstanceArray::read(uint32_t first, uint32_t count) const {
  const std::vector<uint32_t> ids = consecutive_ids(first, count);
  const auto values = [&](const std::optional<Accessor>& accessor, float fallback) {
    return accessor ? accessor->floats(ids) : std::vector<float>(ids.size() * 4, fallback);
  };
  const std::vector<float> translations = values(translations_, 0);
  const std::vector<float> rotations = values(rotations_, 0);  // A zero one turns nothing.
  const std::vector<float> scales = values(scales_, 1);

  std::vector<Transform> transforms(count);
  for (size_t i = 0; i < count; ++i) {
    const float* t = &translations[i * 3];
    const float* r = &rotations[i * 4];
    const float* s = &scales[i * 3];
    transforms[i] = compose({t[0], t[1], t[2]}, {r[0], r[1], r[2], r[3]}, {s[0], s[1], s[2]});
  }
  return transforms;
}

}  // namespace ferry::gltf
