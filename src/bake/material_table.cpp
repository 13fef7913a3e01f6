#include "bake/material_table.h"

#include <algorithm>

#include "base/error.h"
#include "shading/material/parameter_table.h"

namespace ferry {
namespace {

// Flags and small numbers read as tiny floats.
template <PlainData T>
bool has_finite_words(const T& record) {
  const auto words = std::bit_cast<std::array<float, sizeof(T) / sizeof(float)>>(record);
  return std::ranges::all_of(words, [](float word) { return std::isfinite(word); });
}

bool is_finite(const TextureBinding& binding) {
  const Vec2f corner = binding.transform.point({1, 1});
  return is_finite(Vec3f{corner.x, corner.y, binding.strength});
}

bool has_images_of_network(const Material& material) {
  size_t images = 0;
  for (const TextureBinding& binding : material.bindings) {
    if (binding.target == TextureTarget::kNetwork) {
      ++images;
    } else if (images > 0 && binding.target != TextureTarget::kAlpha) {
      return false;
    }
  }
  return images == material.network.facts().images;
}

void check(const Material& material, const std::string& place) {
  const std::vector<TextureBinding>& bindings = material.bindings;
  if (!has_finite_words(material.parameters) || !has_finite_words(material.extras) ||
      !std::ranges::all_of(material.maths, has_finite_words<TextureMath>) ||
      !std::ranges::all_of(bindings, [](const TextureBinding& b) { return is_finite(b); })) {
    throw BadInput("{} has a number that is not finite", place);
  }
  const ObjectSpace& space = material.network.space;
  if (!is_finite(space.origin) || !is_finite(space.to_object) || !has_images_of_network(material))
    throw BadInput("{} has a shading network that makes no sense", place);
  if (bindings.size() > Material::kMaxBindings + material.network.facts().images)
    throw BadInput("{} has more than {} textures", place, Material::kMaxBindings);
  if (!material.maths.empty() && material.maths.size() != bindings.size())
    throw BadInput("{} has math for only some of its textures", place);
  for (size_t i = 0; i < bindings.size(); ++i) {
    const TextureTarget target = bindings[i].target;
    if (target > kLastTextureTarget || bindings[i].channel > 3 || bindings[i].uv_set > 1)
      throw BadInput("{} has a texture that is bound to nothing", place);
    if (target != TextureTarget::kEmission && target != TextureTarget::kAlpha) continue;
    if (std::ranges::count(bindings, target, &TextureBinding::target) > 1 ||
        (!material.maths.empty() && material.maths[i] != TextureMath{})) {
      throw BadInput("{} needs more than one plain texture for its emission or its cut-out", place);
    }
  }
}

// Without the defaults at their end, so that adding a parameter changes no triangle's id.
ByteView bytes_in_use(const SurfaceExtras& extras) {
  static constexpr SurfaceExtras kDefaults;
  const ByteView own = bytes_of(std::span(&extras, 1));
  const ByteView usual = bytes_of(std::span(&kDefaults, 1));
  size_t size = own.size();
  while (size > offsetof(SurfaceExtras, diffuse_roughness) && own[size - 1] == usual[size - 1])
    --size;
  return own.first(size);
}

BlobId fingerprint_of(NameKey name, NameKey object, const Material& material) {
  uint64_t hash = hash_bytes(bytes_of(std::span(&material.parameters, 1)), hash_of(name, object));
  if (material.extras != SurfaceExtras{}) hash = hash_bytes(bytes_in_use(material.extras), hash);
  if (!material.maths.empty()) hash = hash_bytes(bytes_of(material.maths), hash);
  hash = material.network.hash(hash);
  return {hash, hash_bytes(bytes_of(material.bindings), hash)};
}

}  // namespace

BakedMaterial::BakedMaterial(NameKey material, NameKey its_object, const Material& source,
                             std::string where)
    : name(material),
      object(its_object),
      parameters(source.parameters),
      network(source.network),
      place(std::move(where)) {
  check(source, place);
  // Equal extras may differ in the sign of a zero, and must have the same bytes.
  if (source.extras != extras) extras = source.extras;
  const bool has_math =
      std::ranges::any_of(source.maths, [](auto& m) { return m != TextureMath{}; });
  for (size_t i = 0; i < source.bindings.size(); ++i) {
    if (source.bindings[i].target == TextureTarget::kAlpha) {
      cut_out = source.bindings[i];
    } else {
      bindings.push_back(source.bindings[i]);
      if (has_math) maths.push_back(source.maths[i]);
    }
  }
  Material canonical{"", parameters, all_bindings(), maths, extras, network};
  if (has_math) canonical.maths.resize(canonical.bindings.size());
  fingerprint = fingerprint_of(name, object, canonical);
}

std::vector<TextureBinding> BakedMaterial::all_bindings() const {
  std::vector<TextureBinding> all = bindings;
  if (cut_out) all.push_back(*cut_out);
  return all;
}

bool BakedMaterial::needs_uvs(uint8_t uv_set) const {
  const auto reads_it = [&](const TextureBinding& binding) {
    return binding.uv_set == uv_set && binding.target != TextureTarget::kNetwork;
  };
  return std::ranges::any_of(bindings, reads_it) || network.facts().reads_uvs(uv_set) ||
         (cut_out && reads_it(*cut_out) && (cut_out->texture != 0 || uv_set != 0)) ||
         (uv_set == 0 && may_be_anisotropic());
}

bool BakedMaterial::may_be_anisotropic() const {
  return extras.is_anisotropic() || network.facts().stores_anisotropy ||
         std::ranges::any_of(bindings, [](const TextureBinding& b) {
           return b.target == TextureTarget::kAnisotropy ||
                  b.target == TextureTarget::kCoatAnisotropy;
         });
}

bool BakedMaterial::is_extended() const {
  return extras != SurfaceExtras{} || !maths.empty() || !network.empty() || needs_uvs(1) ||
         std::ranges::any_of(bindings, [](auto& b) { return b.target > TextureTarget::kAlpha; });
}

void BakedMaterial::append_extension(std::vector<SurfaceExtras>& all_extras,
                                     std::vector<TextureMath>& all_maths) const {
  all_extras.push_back(extras);
  const size_t end = all_maths.size() + bindings.size() + (cut_out ? 1 : 0);
  all_maths.insert(all_maths.end(), maths.begin(), maths.end());
  all_maths.resize(end);
}

MaterialTable::Entry MaterialTable::intern(const Material& material, std::string_view object,
                                           const std::string& place) {
  if (object.empty()) object = material.name;
  const NameKey name = name_key(material.name);
  const BlobId key = fingerprint_of(name, name_key(object), material);
  if (const auto found = entries_.find(key); found != entries_.end()) return found->second;
  const Entry entry = intern(
      {name, name_key(object), material, fmt::format("{}: material \"{}\"", place, material.name)});
  const std::lock_guard lock(mutex_);
  names_.materials.add(material.name);
  names_.objects.add(object);
  return entries_.emplace(key, entry).first->second;
}

uint32_t MaterialTable::about(Vec3d origin, uint32_t number) {
  const BakedMaterial& given = materials_[number];
  if (given.network.space.is_in_prototype == 0 || origin == Vec3d{}) return number;
  BakedMaterial moved = given;
  moved.network.space.origin = given.network.space.origin - origin;
  moved.fingerprint.high = moved.network.hash(given.fingerprint.high);
  return intern(std::move(moved)).number;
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
  const BlobId key = material.fingerprint;
  const std::lock_guard lock(mutex_);
  if (const auto found = entries_.find(key); found != entries_.end()) return found->second;
  materials_.push_back(std::move(material));
  const Entry entry{static_cast<uint32_t>(materials_.size() - 1), materials_.back()};
  return entries_.emplace(key, entry).first->second;
}

}  // namespace ferry
