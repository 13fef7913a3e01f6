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

BlobId fingerprint_of(NameId name, NameId object, const SurfaceParameters& parameters,
                      const std::vector<TextureBinding>& bindings) {
  const uint64_t hash = hash_bytes(bytes_of(std::span(&parameters, 1)), hash_of(name, object));
  return {hash, hash_bytes(bytes_of(bindings), hash)};
}

}  // namespace

BakedMaterial::BakedMaterial(NameId material, NameId its_object, const SurfaceParameters& surface,
                             std::span<const TextureBinding> all, std::string where)
    : name(material), object(its_object), parameters(surface), place(std::move(where)) {
  for (const TextureBinding& binding : all) {
    if (binding.target == TextureTarget::kAlpha) {
      cut_out = binding;
    } else {
      bindings.push_back(binding);
    }
  }
  fingerprint = fingerprint_of(name, object, parameters, all_bindings());
}

std::vector<TextureBinding> BakedMaterial::all_bindings() const {
  std::vector<TextureBinding> all = bindings;
  if (cut_out) all.push_back(*cut_out);
  return all;
}

MaterialTable::Entry MaterialTable::intern(const Material& material, std::string_view object,
                                           const std::string& place) {
  if (object.empty()) object = material.name;
  const NameId name = name_id(material.name);
  const BlobId key = fingerprint_of(name, name_id(object), material.parameters, material.bindings);
  if (const auto found = entries_.find(key); found != entries_.end()) return found->second;
  const Entry entry = intern({name, name_id(object), material.parameters, material.bindings,
                              fmt::format("{}: material \"{}\"", place, material.name)});
  const std::lock_guard lock(mutex_);
  names_.materials.add(material.name);
  names_.objects.add(object);
  return entries_.emplace(key, entry).first->second;
}

void MaterialTable::note_object(std::string_view object) {
  const std::lock_guard lock(mutex_);
  names_.objects.add(object);
}

void MaterialTable::note_names(const SceneNames& names) {
  const std::lock_guard lock(mutex_);
  names_.materials.join(names.materials);
  names_.objects.join(names.objects);
}

MaterialTable::Entry MaterialTable::intern(BakedMaterial material) {
  const std::vector<TextureBinding> bindings = material.all_bindings();
  if (!is_finite(material.parameters) ||
      !std::ranges::all_of(bindings, [](const TextureBinding& b) { return is_finite(b); })) {
    throw BadInput("{} has a number that is not finite", material.place);
  }
  const BlobId key = material.fingerprint;
  const std::lock_guard lock(mutex_);
  if (const auto found = entries_.find(key); found != entries_.end()) return found->second;
  materials_.push_back(std::move(material));
  const Entry entry{static_cast<uint32_t>(materials_.size() - 1), materials_.back()};
  return entries_.emplace(key, entry).first->second;
}

}  // namespace ferry
