#include "shading/lights.h"

#include <algorithm>

#include "base/error.h"

namespace ferry {
namespace {

// Fills the bits below a float's last with noise. Among 100,000 lights a choice can be less likely
// than one step of a float, and would otherwise be drawn too often or never.
double with_more_bits(float u_choice, Vec2f u_point) {
  const uint64_t noise =
      scramble(std::bit_cast<uint64_t>(u_point) + std::bit_cast<uint32_t>(u_choice));
  const auto steps = static_cast<int64_t>(u_choice * 0x1p24f);
  return static_cast<double>(steps << 29 | static_cast<int64_t>(noise >> 35)) * 0x1p-53;
}

// Always finite, though a speck's density may not be.
float joint_pdf(float pdf, double probability) {
  return static_cast<float>(min(pdf, std::numeric_limits<float>::max()) * probability);
}

std::optional<LightSample> sample_row(const EmissiveTriangle& row, const Receiver& receiver,
                                      Vec2f u) {
  const auto point = EmitterTriangle{row.corners}.sample(receiver, u, row.both_sides != 0);
  if (!point) return std::nullopt;
  LightSample sample{point->direction, point->distance, row.emission, point->pdf, false};
  if (row.texture.texture != 0) {
    const Vec3f weights =
        to_float(barycentric_weights({receiver.position, point->direction}, row.corners));
    sample.texture = &row.texture;
    sample.uv = row.uvs[0] * weights.x + row.uvs[1] * weights.y + row.uvs[2] * weights.z;
  }
  return sample;
}

EmitterBounds bounds_of(const EmissiveTriangle& row) {
  EmitterBounds bounds = EmitterTriangle{row.corners}.bounds(row.both_sides != 0);
  bounds.intensity *= double{average(row.emission)} * row.mean_texture;
  // A damaged row is left to BSDF rays.
  const float reach = max_component(max(-bounds.box.lower, bounds.box.upper));
  const bool is_sound =
      bounds.intensity > 0 && std::isfinite(bounds.intensity) && reach < 2 * kMaxCoordinate;
  return is_sound ? bounds : EmitterBounds{};
}

}  // namespace

// The first choice: one of the infinite lights, or else the tree. Their irradiances can be guessed,
// but not their shadows, and indoors the sun would take every sample. So the odds go by the square
// roots of the guesses. See journal/light-tree.md.
class Lights::Odds {
 public:
  Odds(const Lights& lights, const Receiver& receiver)
      : survey_(lights.tree_.survey(receiver)), tree_(lights.infinite_.size()) {
    for (size_t i = 0; i < tree_; ++i) {
      weights_[i] =
          std::sqrt(std::visit([&](const auto& light) { return light.irradiance_guess(receiver); },
                               lights.infinite_[i]));
      total_ += weights_[i];
    }
    weights_[tree_] = tree_ == 0 ? 1 : std::sqrt(survey_.irradiance);
    total_ += weights_[tree_];
  }

  const LightTree::Survey& survey() const { return survey_; }
  // The tree's index follows those of the infinite lights.
  size_t tree() const { return tree_; }
  double probability(size_t index) const { return total_ > 0 ? weights_[index] / total_ : 0; }

  // If the tree is drawn, leaves in `u` a new uniform number for it.
  size_t draw(double& u) const {
    if (tree_ == 0) return tree_;
    u *= total_;
    for (size_t i = 0; i < tree_; u -= weights_[i++]) {
      if (u < weights_[i]) return i;
    }
    u = weights_[tree_] > 0 ? u / weights_[tree_] : 0;
    return tree_;
  }

 private:
  LightTree::Survey survey_;
  size_t tree_;
  std::array<double, kMaxInfiniteLights + 1> weights_;
  double total_ = 0;
};

Lights::Lights(std::span<const Light> shot_lights, std::span<const EmissiveTriangle> table,
               Vec3d scene_origin, const ImageLoader& load_image)
    : areas_(shot_lights, scene_origin), table_(table) {
  for (const Light& light : shot_lights) {
    if (const auto* point = std::get_if<PointLight>(&light.source)) {
      lamps_.emplace_back(*point, scene_origin);
    } else if (const auto* spot = std::get_if<SpotLight>(&light.source)) {
      lamps_.emplace_back(*spot, scene_origin);
    } else if (const auto* distant = std::get_if<DistantLight>(&light.source)) {
      infinite_.emplace_back(Sun(*distant));
    } else if (const auto* sky = std::get_if<EnvironmentLight>(&light.source)) {
      infinite_.push_back(sky->image.empty() ? InfiniteLight(UniformSky(sky->radiance))
                                             : EnvironmentMap(*sky, load_image(sky->image)));
    }
  }
  FERRY_ASSERT(infinite_.size() <= kMaxInfiniteLights);
  lamps_.shrink_to_fit();
  const auto unseen = std::stable_partition(infinite_.begin(), infinite_.end(), [](auto& light) {
    return !std::holds_alternative<Sun>(light) || !std::get<Sun>(light).is_delta();
  });
  visible_infinite_count_ = unseen - infinite_.begin();

  std::vector<EmitterBounds> emitters;
  emitters.reserve(first_row() + table.size());
  for (uint32_t i = 0; i < areas_.size(); ++i) emitters.push_back(areas_.bounds(i));
  for (const Lamp& lamp : lamps_) emitters.push_back(lamp.bounds());
  for (const EmissiveTriangle& row : table) emitters.push_back(bounds_of(row));
  tree_ = LightTree(emitters);
}

std::optional<LightSample> Lights::sample(const Receiver& receiver, Vec2f u_point,
                                          float u_choice) const {
  const Odds odds(*this, receiver);
  double u = with_more_bits(u_choice, u_point);
  const size_t drawn = odds.draw(u);
  double probability = odds.probability(drawn);
  std::optional<LightSample> sample;
  if (drawn != odds.tree()) {
    sample = std::visit([&](const auto& light) { return light.sample(receiver, u_point); },
                        infinite_[drawn]);
  } else if (const auto choice = tree_.choose(receiver, odds.survey(), u)) {
    sample = sample_emitter(choice->emitter, receiver, u_point);
    probability *= choice->probability;
  }
  if (!sample) return std::nullopt;
  sample->pdf = joint_pdf(sample->pdf, probability);
  if (!(sample->pdf > 0)) return std::nullopt;
  return sample;
}

std::optional<LightSample> Lights::sample_emitter(uint32_t emitter, const Receiver& receiver,
                                                  Vec2f u) const {
  if (emitter < first_lamp()) return areas_.sample(emitter, receiver, u);
  if (emitter < first_row()) return lamps_[emitter - first_lamp()].sample(receiver);
  return sample_row(table_[emitter - first_row()], receiver, u);
}

float Lights::pdf_with_choice(float pdf, uint32_t emitter, const Receiver& receiver) const {
  if (pdf == 0) return 0;
  const Odds odds(*this, receiver);
  const double probability =
      odds.probability(odds.tree()) * tree_.probability(receiver, odds.survey(), emitter);
  return joint_pdf(pdf, probability);
}

AreaLightSurface Lights::surface(const Receiver& from, Vec3f direction,
                                 const AreaLightHit& hit) const {
  AreaLightSurface surface = areas_.surface(from, direction, hit);
  surface.emission.pdf = pdf_with_choice(surface.emission.pdf, hit.emitter, from);
  return surface;
}

float Lights::triangle_pdf(const Receiver& from, Vec3f direction, float distance,
                           TriangleId id) const {
  const auto row = std::ranges::lower_bound(table_, id, {}, &EmissiveTriangle::id);
  if (row == table_.end() || row->id != id) return 0;
  return pdf_with_choice(EmitterTriangle{row->corners}.pdf(from, direction, distance),
                         first_row() + static_cast<uint32_t>(row - table_.begin()), from);
}

Emission Lights::infinite_emission(size_t index, const Receiver& from, Vec3f direction) const {
  Emission emission = std::visit([&](const auto& light) { return light.emission(from, direction); },
                                 infinite_[index]);
  if (emission.pdf > 0)
    emission.pdf = joint_pdf(emission.pdf, Odds(*this, from).probability(index));
  return emission;
}

size_t Lights::resident_bytes() const {
  size_t bytes =
      areas_.resident_bytes() + tree_.resident_bytes() + allocated_bytes(lamps_, infinite_);
  for (const InfiniteLight& light : infinite_) {
    if (const auto* map = std::get_if<EnvironmentMap>(&light)) bytes += map->resident_bytes();
  }
  return bytes;
}

}  // namespace ferry
