#include "bake/material_table.h"

#include <algorithm>

#include "base/error.h"

namespace ferry {
namespace {

bool is_finite(const SurfaceParameters& parameters) {
  // The two flags read as tiny floats.
  const auto words =
      std::bit_cast<std::array<float, sizeof(parameters) / sizeof(float)>>(parameters);
  return std::ranges::all_of(words, [](float word) { return std::isfinite(word); });
}

bool is_finite(const TextureBinding& binding) {
  const Vec2f corner = binding.transform.point({1, 1});
  return is_finite(Vec3f{corner.x, corner.y, binding.strength});
}

BlobId fingerprint(const Material& material) {
  const uint64_t parameters = hash_bytes(bytes_of(std::span(&material.parameters, 1)));
  return {hash_bytes(bytes_of(material.name), parameters),
          hash_bytes(bytes_of(material.bindings), parameters)};
}

BakedMaterial bake_material(const Material& material, const std::string& place) {
  BakedMaterial baked{.name = hash_text(material.name),
                      .parameters = material.parameters,
                      .place = fmt::format("{}: material \"{}\"", place, material.name)};
  bool finite = is_finite(material.parameters);
  for (const TextureBinding& binding : material.bindings) {
    finite = finite && is_finite(binding);
    if (binding.target == TextureTarget::kAlpha) {
      baked.cut_out = binding;
    } else {
      baked.bindings.push_back(binding);
    }
  }
  if (!finite) throw BadInput("{} has a number that is not finite", baked.place);
  return baked;
}

}  // namespace

MaterialTable::Entry MaterialTable::intern(const Material& material, const std::string& place) {
  const BlobId key = fingerprint(material);
  if (const auto found = entries_.find(key); found != entries_.end()) return found->second;
  const std::lock_guard lock(mutex_);
  if (const auto found = entries_.find(key); found != entries_.end()) return found->second;
  materials_.push_back(bake_material(material, place));
  const Entry entry{static_cast<uint32_t>(materials_.size() - 1), materials_.back()};
  entries_.emplace(key, entry);
  return entry;
}

}  // namespace ferry
