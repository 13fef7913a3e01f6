#include "import/emission_meter.h"

#include <cmath>

#include "bake/image_baker.h"
#include "bake/placed_mesh.h"

namespace ferry {
namespace {

constexpr int kKeptBits = 20;

}  // namespace

void EmissionMeter::Sum::add(double term) {
  if (!std::isfinite(term) || term <= 0) return;
  int exponent = 0;
  const double fraction = std::frexp(term, &exponent);
  by_exponent_[exponent - kKeptBits] += static_cast<uint64_t>(std::ldexp(fraction, kKeptBits));
}

double EmissionMeter::Sum::value() const {
  double sum = 0;
  for (const auto& [exponent, units] : by_exponent_)
    sum += std::ldexp(static_cast<double>(units), exponent);
  return sum;
}

void EmissionMeter::add_mesh(Mesh mesh, const Transform& transform, AssetKey prototype,
                             const std::string&) {
  if (!mesh.material) return;
  const Material& material = *mesh.material;
  if (is_black(material.parameters.emission) || material.network.facts().stores_emission) return;
  AssetKey texture = 0;
  for (const TextureBinding& binding : material.bindings) {
    if (binding.target == TextureTarget::kAlpha) return;
    if (binding.target == TextureTarget::kEmission) texture = binding.texture;
  }
  Vec3d area;
  for (const auto [a, b, c] : mesh.triangles) {
    if (max(a, max(b, c)) >= mesh.positions.size()) continue;  // A bake of that frame refuses it.
    const auto edge_to = [&, from = mesh.positions[a]](uint32_t corner) {
      return transform.vector(to_double(mesh.positions[corner]) - to_double(from));
    };
    const Vec3d normal = cross(edge_to(b), edge_to(c));
    if (const double size = length(normal); size > 0) area += normal * normal / (2 * size);
  }
  const std::scoped_lock lock(mutex_);
  ByAxis& glow = glows_[texture][prototype];
  for (int axis = 0; axis < 3; ++axis)
    glow[axis].add(area[axis] * average(material.parameters.emission));
}

void EmissionMeter::add_instance(uint64_t, AssetKey prototype, const Course& to_world,
                                 const std::string&, std::string_view, AssetKey nest) {
  if (nest != 0) return;
  const Matrix3d faces = cofactors(to_world.start().linear);
  const std::scoped_lock lock(mutex_);
  ByAxis& areas = areas_[prototype];
  for (size_t axis = 0; const Vec3d face : {faces.x, faces.y, faces.z})
    areas[axis++].add(length(face));
}

void EmissionMeter::add_texture(ImageSource source) {
  const AssetKey key = source.key;
  const std::scoped_lock lock(mutex_);
  textures_.try_emplace(key, std::move(source));
}

double EmissionMeter::total() const {
  double total = 0;
  for (const auto& [texture, prototypes] : glows_) {
    double sum = 0;
    for (const auto& [prototype, glow] : prototypes) {
      const auto placed = areas_.find(prototype);
      if (prototype != 0 && placed == areas_.end()) continue;
      for (size_t axis = 0; axis < 3; ++axis)
        sum += glow[axis].value() * (prototype == 0 ? 1 : placed->second[axis].value());
    }
    const auto image = textures_.find(texture);
    total += image == textures_.end() ? sum : sum * estimate_mean(image->second.load());
  }
  return total;
}

}  // namespace ferry
