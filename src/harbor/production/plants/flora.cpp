#include "harbor/production/plants/flora.h"

#include "base/units.h"
#include "harbor/modelling/baking.h"
#include "harbor/modelling/noise.h"

namespace ferry::harbor {
namespace {

constexpr Look kBark = {Finish::kMatte, {0.3f, 0.23f, 0.17f}};
constexpr Rgb kMeadowGreen = {0.3f, 0.52f, 0.08f};
// In the order of Plant: of a tree's leaves, and a flower's petals.
constexpr std::array<Rgb, kPlantCount> kColors = {{{0.32f, 0.6f, 0.09f},
                                                   {0.6f, 0.76f, 0.12f},
                                                   {0.92f, 0.42f, 0.05f},
                                                   {1, 0.66f, 0.8f},
                                                   {0.42f, 0.6f, 0.1f},
                                                   {0.2f, 0.5f, 0.1f},
                                                   {1, 0.08f, 0.04f},
                                                   {0.36f, 0.3f, 1},
                                                   {1, 0.98f, 0.9f}}};

// One of three shades.
Look leaf_look(Rgb color, Random& random) {
  constexpr std::array<Rgb, 3> kShades = {{{1, 1, 1}, {0.8f, 0.86f, 0.9f}, {1, 0.85f, 0.85f}}};
  return {Finish::kLeaf, color * pick(kShades, random)};
}

// It reaches one unit along x, and is folded along its midrib.
void add_leaf(Model& model, const Look& look, const Frame& frame, float width) {
  const Model::Object object(model, "leaves");
  const float half = width / 2;
  const std::array<Vec3f, 6> points = {{{0, 0, 0},
                                        {1, -0.08f, 0},
                                        {0.28f, 0.3f * half, half},
                                        {0.68f, 0.2f * half, 0.85f * half},
                                        {0.28f, 0.3f * half, -half},
                                        {0.68f, 0.2f * half, -0.85f * half}}};
  model.faces(look, frame, points, std::to_array<Model::Quad>({{0, 2, 3, 1}, {0, 1, 5, 4}}));
}

// Turned any way about y, and tipped by up to so many turns.
Frame tossed(Vec3f place, float tip, Random& random) {
  const Vec3f turns = {random.uniform(), random.uniform(-tip, tip), random.uniform(-tip, tip)};
  return Frame::at(place).turned(turns.x).rolled(turns.y).leaned(turns.z);
}

// A flat spray of shoots about the origin.
void add_twig(Model& model, Rgb color, Random& random) {
  constexpr int kShoots = 10;
  constexpr int kOnAShoot = Flora::kLeaves / kShoots;
  for (int shoot = 0; shoot < kShoots; ++shoot) {
    const Frame along = Frame{}.turned(0.382f * shoot).leaned(random.uniform(-0.05f, 0.09f));
    const float reach = random.uniform(0.28f, 0.44f);
    model.pole(kBark, along, {}, {reach, 0, 0}, 0.003f, 0.001f);
    for (int leaf = 0; leaf < kOnAShoot; ++leaf) {
      const Frame stalk = along.moved({reach * (leaf + 4) / (kOnAShoot + 3), 0, 0})
                              .rolled(random.uniform(-0.12f, 0.12f))
                              .turned(leaf % 2 == 0 ? 0.15f : -0.15f);
      const Frame blade = stalk.rolled(random.uniform(-0.1f, 0.1f)).scaled(0.08f);
      add_leaf(model, leaf_look(color, random), blade, 0.55f);
    }
  }
}

void add_blades(Model& model, Rgb color, int count, Random& random) {
  const Model::Object object(model, "leaves of grass");
  for (int blade = 0; blade < count; ++blade) {
    const Frame foot = tossed(random_in_ball(random) * Vec3f{0.2f, 0, 0.2f}, 0.04f, random);
    const Vec2f size = {random.uniform(0.05f, 0.22f), random.uniform(0.2f, 0.42f)};
    model.sheet(leaf_look(color, random), foot, 1, 3, [&](float s, float t) {
      return SheetPoint{
          {0.014f * (s - 0.5f) * (1.05f - t * t), size.y * t * (1.3f - 0.4f * t), size.x * t * t},
          {}};
    });
  }
}

void add_fern(Model& model, Rgb color, Random& random) {
  constexpr int kPairs = 14;
  for (int frond = 0; frond < 8; ++frond) {
    const Look look = leaf_look(color, random);
    Frame along = Frame{}.turned(0.382f * frond).leaned(random.uniform(0.16f, 0.23f));
    for (int pair = 0; pair < kPairs; ++pair) {
      along = along.moved({0.045f, 0, 0}).leaned(-0.014f);
      const float size = 0.13f * sine(0.1f + 0.4f * pair / kPairs);
      for (const float side : {-0.2f, 0.2f})
        add_leaf(model, look, along.turned(side).scaled(size), 0.34f);
    }
  }
}

void add_flowers(Model& model, Rgb color, Random& random) {
  constexpr int kPetals = 6;
  add_blades(model, kMeadowGreen, 30, random);
  for (int flower = 0; flower < 16; ++flower) {
    const Vec3f top = random_in_ball(random) * Vec3f{0.24f, 0.1f, 0.24f} + Vec3f{0, 0.38f, 0};
    model.pole({Finish::kMatte, kMeadowGreen * 0.5f}, {}, top * Vec3f{0.5f, 0, 0.5f}, top, 0.003f,
               0.002f);
    const Frame head = tossed(top, 0.14f, random);
    model.ball({Finish::kMatte, {0.8f, 0.5f, 0.03f}}, head, {0, 0.004f, 0}, 0.008f);
    for (int petal = 0; petal < kPetals; ++petal) {
      add_leaf(model, {Finish::kLeaf, color},
               head.turned(static_cast<float>(petal) / kPetals).leaned(0.06f).scaled(0.04f), 0.75f);
    }
  }
}

// It bows upward, and tapers.
void add_branch(Model& model, Vec3f from, Vec3f to, float radius) {
  constexpr int kPieces = 4;
  const auto at = [&](float t) {
    return mix(from, to, t) - Vec3f{0, 0.5f * t * (1 - t) * length(to - from), 0};
  };
  for (int piece = 0; piece < kPieces; ++piece) {
    const float start = static_cast<float>(piece) / kPieces;
    const float end = (piece + 1.05f) / kPieces;
    model.pole(kBark, {}, at(start), at(end), radius * (1 - 0.7f * start),
               radius * (1 - 0.7f * end));
  }
}

// The nearest twig that is well inside this one, or else the middle.
Vec3f fork_for(Vec3f tip, std::span<const Frame> twigs) {
  Vec3f fork;
  for (const Frame& twig : twigs) {
    if (length(twig.origin) < 0.85f * length(tip) && length(twig.origin - tip) < length(fork - tip))
      fork = twig.origin;
  }
  return fork;
}

void add_trunk(Model& model, float height) {
  model.sheet(kBark, {}, 24, 24, [&](float s, float t) {
    const Vec3f out = {sine(s), 0, cosine(s)};
    const float ridges = fractal_noise(3 * out.x + 2 * t, 3 * out.z, 3, model.id());
    const float radius = (0.27f * (1.1f - t) + 0.25f * ramp(0.16f, 0, t)) * (0.75f + 0.5f * ridges);
    return SheetPoint{out * radius + Vec3f{0.08f * sine(1.5f * t), t * (height + 0.5f) - 0.5f, 0},
                      {}};
  });
}

// Bakes prototypes into one part.
class Nursery {
 public:
  explicit Nursery(BlobSink& blobs) : blobs_(blobs) {
    for (size_t plant = 0; plant < kPlantCount; ++plant)
      plants.push_back(plant < kTreeCount ? tree(kColors[plant]) : herb(static_cast<Plant>(plant)));
  }

  ScenePart part;
  std::vector<BakedPrototype> plants;

 private:
  Model new_model(int detail) { return {random_.bits(), detail, 1}; }

  BakedPrototype whole(Model& model) {
    model.name("stems");
    for (const Mesh& mesh : model.meshes()) {
      part.names.objects.add(mesh.object);
      part.names.materials.add(mesh.material->name);
    }
    BakedPrototype prototype = bake_prototype(model.id(), model.meshes(), blobs_);
    part.assets.push_back(prototype.asset);
    part.counts.triangles += prototype.triangles;
    return prototype;
  }

  BakedPrototype nest(Model& wood, const BakedPrototype& member, std::span<const Frame> frames) {
    const std::array prototypes = {whole(wood), member};
    std::vector<Instance> instances = {instance_of(prototypes[0], {}, random_.bits())};
    for (const Frame& frame : frames)
      instances.push_back(instance_of(member, frame, random_.bits()));
    return bake_nest(random_.bits(), instances, prototypes, kMegabyte, blobs_, part);
  }

  // Evenly over a dome, as a sunflower's seeds lie, and a little way in and out.
  Vec3f on_dome(int number, int count, Vec3f radii, float innermost) {
    const float y = 1 - 1.5f * (number + 0.5f) / count;
    const Vec3f direction = Frame{}.turned(0.382f * number).point({safe_sqrt(1 - y * y), y, 0});
    return direction * radii * random_.uniform(innermost, 1.1f);
  }

  BakedPrototype bough(Rgb color) {
    Model twig = new_model(0);
    add_twig(twig, color, random_);
    Model wood = new_model(1);
    std::vector<Frame> twigs;
    for (int i = 0; i < Flora::kTwigs; ++i) {
      twigs.push_back(
          tossed(on_dome(i, Flora::kTwigs, {1.35f, 0.9f, 1.35f}, 0.35f), 0.11f, random_));
    }
    for (const Frame& frame : twigs)
      add_branch(wood, fork_for(frame.origin, twigs), frame.origin, 0.011f);
    return nest(wood, whole(twig), twigs);
  }

  BakedPrototype tree(Rgb color) {
    constexpr float kCrownHeight = 6.5f;
    Model wood = new_model(3);
    add_trunk(wood, kCrownHeight + 2);
    std::vector<Frame> boughs;
    for (int i = 0; i < Flora::kBoughs; ++i) {
      const Vec3f tip =
          on_dome(i, Flora::kBoughs, {4.4f, 5.6f, 4.4f}, 0.6f) + Vec3f{0, kCrownHeight, 0};
      boughs.push_back(tossed(tip, 0.04f, random_));
      add_branch(wood, {0, 0.62f * tip.y, 0}, tip, 0.08f);
    }
    return nest(wood, bough(color), boughs);
  }

  BakedPrototype herb(Plant plant) {
    const Rgb color = kColors[static_cast<size_t>(plant)];
    Model model = new_model(0);
    if (plant == Plant::kGrass) {
      add_blades(model, color, 80, random_);
    } else if (plant == Plant::kFern) {
      add_fern(model, color, random_);
    } else {
      add_flowers(model, color, random_);
    }
    return whole(model);
  }

  BlobSink& blobs_;
  Random random_{hash_text("flora")};
};

}  // namespace

ScenePart Flora::store(BlobSink& blobs) { return Nursery(blobs).part; }

ScenePart Flora::bake(const Model& model, std::span<const Planting> plantings, uint64_t region_size,
                      BlobSink& blobs) const {
  std::call_once(once_, [this] {
    DiscardedBlobs nowhere;
    plants_ = Nursery(nowhere).plants;
  });
  std::vector<Instance> instances;
  instances.reserve(plantings.size());
  for (const auto& [plant, frame] : plantings) {
    instances.push_back(instance_of(plants_[static_cast<size_t>(plant)], frame,
                                    hash_of(model.id(), instances.size())));
  }
  return bake_part(model.meshes(), instances, plants_, region_size, blobs);
}

}  // namespace ferry::harbor
