#include "harbor/production/cast/groom.h"

#include "base/math/hilbert.h"
#include "harbor/modelling/noise.h"
#include "harbor/production/stage.h"

namespace ferry::harbor {
namespace {

struct Pelt {
  double share;  // Of the mouse's hairs.
  float length;
  float clumps;  // In a unit of direction.
};
constexpr std::array<Pelt, kLimbCount> kPelts = {{{0.44, 0.046f, 10},
                                                  {0.34, 0.052f, 9},
                                                  {0.055, 0.026f, 5},
                                                  {0.055, 0.026f, 5},
                                                  {0.055, 0.03f, 5},
                                                  {0.055, 0.03f, 5}}};
// The radii of a mouse's hairs add up to this, so that laid flat they would cover it five times.
constexpr float kTotalRadius = 120;
constexpr float kMostRadius = 0.007f;
constexpr double kLag = 0.015;  // How long ago the body was where the tips of its hairs are.
constexpr Rgb kCream = {0.93f, 0.9f, 0.84f};

struct Root {
  Limb limb;
  Vec3f direction;
};

// `place` runs from 0 to 1 through all the limbs, and over each along a Hilbert curve.
Root root_at(double place, Random& random) {
  constexpr uint32_t kColumns = 192;
  constexpr uint32_t kRows = 64;
  static const std::vector<uint32_t> kCells = hilbert_order(kColumns, kRows);
  uint8_t limb = 0;
  while (limb + 1 < kLimbCount && place >= kPelts[limb].share) place -= kPelts[limb++].share;
  const auto step = static_cast<size_t>(place / kPelts[limb].share * kCells.size());
  const uint32_t cell = kCells[min(step, kCells.size() - 1)];
  const uint32_t row = cell / kColumns;
  const float y = 2 * (row + random.uniform()) / kRows - 1;
  const auto [x, z] = elementary::sin_cos_turns((cell % kColumns + random.uniform()) / kColumns);
  const float ring = safe_sqrt(1 - y * y);
  return {static_cast<Limb>(limb), {ring * x, y, ring * z}};
}

// The belly and the muzzle are.
bool is_cream(const Root& root, Random& random) {
  const Vec3f d = root.direction;
  if (root.limb == kHead)
    return random.chance(ramp(0.75f, 1, d.z - 0.9f * d.y + 0.2f * std::abs(d.x)));
  return root.limb == kTrunk && random.chance(ramp(0.6f, 0.8f, d.z));
}

// In the limb's frame.
std::array<Vec3f, kHairSegments + 1> shape_hair(const Root& root, float furriness, uint64_t seed,
                                                Random& random) {
  const auto& [limb, direction] = root;
  const Pelt& pelt = kPelts[limb];
  const Vec3f place = direction * pelt.clumps + random_in_ball(random) * 0.3f;
  const Vec3f cell = {std::floor(place.x), std::floor(place.y), std::floor(place.z)};
  Random clump(hash_of(seed, limb, static_cast<int>(cell.x), static_cast<int>(cell.y),
                       static_cast<int>(cell.z)));
  const Vec3f middle = normalize(cell + Vec3f{0.5f, 0.5f, 0.5f} + random_in_ball(clump) * 0.4f);
  const Vec3f tilt = random_in_ball(clump) * 0.3f;

  const bool is_stray = random.chance(0.06f);
  const float own_length = is_stray ? 1.3f : random.uniform(0.6f, 1);
  const float reach = pelt.length * furriness * own_length * clump.uniform(0.85f, 1.2f);
  const Vec3f frizz = random_in_ball(random) * (is_stray ? 0.4f : 0.12f);
  const Vec3f lie = limb == kHead ? Vec3f{0, -0.35f, -1} : Vec3f{0, -1, -0.2f};
  const Vec3f comb = normalize_or(lie - direction * dot(lie, direction), direction);
  const Vec3f foot = skin_at(limb, direction);
  const Vec3f gather =
      (skin_at(limb, middle) - foot) * (is_stray ? 0 : 0.6f * furriness * own_length);

  std::array<Vec3f, kHairSegments + 1> points;
  for (uint32_t i = 0; i <= kHairSegments; ++i) {
    const float t = static_cast<float>(i) / kHairSegments;
    const Vec3f bend = comb * 0.5f - direction * 0.25f + tilt + frizz;
    points[i] =
        foot * 0.995f + (direction + comb * 0.45f + bend * t) * (reach * t) + gather * t * t;
  }
  return points;
}

}  // namespace

std::vector<Mesh> grow_hairs(const Mouse& mouse, uint64_t first, uint64_t end, double time) {
  std::vector<Mesh> meshes;
  for (const Rgb color : {mouse.coat, kCream}) {
    meshes.push_back({.material = make_material({Finish::kFur, color}, 0),
                      .object = "fur of " + mouse.name,
                      .strands = {.keys = 2}});
  }
  const float radius = min(kMostRadius, kTotalRadius / static_cast<float>(mouse.hairs));
  for (const double key : {time, time + kShutterTime}) {
    const Skeleton bones = pose_of(mouse, key);
    Mouse ashore = mouse;  // Fur trails what a mouse does, and not the steady way of its boat.
    ashore.gig.reset();
    const Skeleton now = pose_of(ashore, key);
    const Skeleton before = pose_of(ashore, key - kLag);
    for (uint64_t hair = first; hair < end; ++hair) {
      Random random(hash_of(mouse.seed, hair));
      const Root root = root_at((hair + 0.5) / mouse.hairs, random);
      const float furriness =
          root.limb == kHead ? max(0.02f, furriness_of_face(root.direction)) : 1;
      Strands& strands = meshes[is_cream(root, random) ? 1 : 0].strands;
      if (key == time) strands.counts.push_back(kHairSegments + 1);
      for (float t = 0; const Vec3f point : shape_hair(root, furriness, mouse.seed, random)) {
        const Vec3f lag = before[root.limb].point(point) - now[root.limb].point(point);
        strands.points.push_back({bones[root.limb].point(point) + lag * (furriness * t * t),
                                  min(radius, 0.03f * furriness) * (1 - 0.85f * t * t)});
        t += 1.0f / kHairSegments;
      }
    }
  }
  std::erase_if(meshes, [](const Mesh& mesh) { return mesh.strands.empty(); });
  return meshes;
}

}  // namespace ferry::harbor
