#include "harbor/production/cast/cast.h"

#include <fmt/format.h>

#include <algorithm>

#include "bake/part_baker.h"
#include "harbor/modelling/noise.h"
#include "harbor/production/cast/gigs.h"
#include "harbor/production/cast/groom.h"

namespace ferry::harbor {
namespace {

// They fill most of a region of the largest usual size, and fit in a part's memory.
constexpr uint64_t kMostHairsInAPart = 10'000;
constexpr uint64_t kHairBytes = 260;
constexpr std::array<uint64_t, Model::kMaxDetail + 1> kBodyBytes = {
    150 * kKilobyte, 330 * kKilobyte, 600 * kKilobyte, 1400 * kKilobyte, 3000 * kKilobyte};
constexpr size_t kSeatsAtATable = 5;

constexpr auto kCoats = std::to_array<Rgb>({{0.9f, 0.84f, 0.74f},
                                            {0.62f, 0.2f, 0.04f},
                                            {0.2f, 0.21f, 0.25f},
                                            {0.2f, 0.08f, 0.03f},
                                            {0.72f, 0.44f, 0.17f},
                                            {0.05f, 0.04f, 0.04f},
                                            {0.4f, 0.27f, 0.19f}});

struct Lead {
  Vec3f foot;
  float heading;
  float height;
  Act act;
};
constexpr auto kLeads = std::to_array<Lead>({
    {kPodium, 0.075f, 1, Act::kWaving},
    {{1.62f, kTerraceLevel, -3.5f}, -0.04f, 0.98f, Act::kCheering},
    {{-1.95f, kTerraceLevel, -3.7f}, 0.13f, 1, Act::kCheering},
    {{-2.04f, kTerraceLevel, -4.85f}, 0.1f, 1.02f, Act::kToasting},
    {{1.3f, kTerraceLevel, -4.6f}, 0.02f, 0.66f, Act::kCheering},
});

// Those nearest the terrace and the course are taken first.
std::vector<Seat> take_seats(size_t count, uint64_t seed) {
  std::vector<Seat> seats;
  for (const int side : {-1, 1}) {
    for (int along = 0; along < Seat::kInARow; ++along) {
      for (int row = 0; row < Seat::kRows; ++row) seats.push_back({side, row, along});
    }
  }
  std::ranges::stable_sort(seats, {}, [&](const Seat& s) {
    return s.along + 1.5f * s.row + 4 * roll(seed, s.side, s.row, s.along);
  });
  FERRY_ASSERT(count <= seats.size());
  seats.resize(count);
  std::ranges::sort(seats, {}, [](const Seat& s) { return std::tuple(s.side, s.along, s.row); });
  return seats;
}

// In a large cast the hero has 9% of them, and each friend 2.5%.
void share_hairs(std::span<Mouse> mice, uint64_t hairs) {
  const auto weight_of = [&](size_t mouse) -> uint64_t {
    if (mouse == 0) return max<uint64_t>(24'000, 110 * mice.size());
    return mouse < kLeads.size() ? max<uint64_t>(5000, 31 * mice.size()) : 1000;
  };
  uint64_t weight = 0;
  for (size_t mouse = 0; mouse < mice.size(); ++mouse) weight += weight_of(mouse);
  for (size_t mouse = 0; mouse < mice.size(); ++mouse) {
    mice[mouse].hairs = hairs * weight_of(mouse) / weight;
    hairs -= mice[mouse].hairs;
    weight -= weight_of(mouse);
  }
}

int detail_of(const Mouse& mouse) {
  constexpr std::array<uint64_t, Model::kMaxDetail> kLeastHairs = {2000, 10'000, 100'000, 400'000};
  return static_cast<int>(std::ranges::upper_bound(kLeastHairs, mouse.hairs) - kLeastHairs.begin());
}

// What `build` models as the shutter opens, with a key for what it models as that closes.
std::vector<Mesh> animate(Model opening, double time,
                          const std::function<void(Model&, double)>& build) {
  Model closing = opening;
  build(opening, time);
  build(closing, time + kShutterTime);
  std::vector<Mesh> meshes(opening.meshes().begin(), opening.meshes().end());
  for (size_t i = 0; i < meshes.size(); ++i)
    meshes[i].later_keys = {{closing.meshes()[i].positions, closing.meshes()[i].normals}};
  return meshes;
}

void add_gigs(Model& model, double time) {
  for (int gig = 0; gig < kGigCount; ++gig) add_gig(model, gig, time);
}

}  // namespace

Cast::Cast(const Amounts& amounts, uint64_t seed) {
  Random random(hash_of(seed, hash_text("cast")));
  const auto add = [&](const Frame& stand, Act act) -> Mouse& {
    return mice.emplace_back(Mouse{fmt::format("mouse {}", mice.size()),
                                   stand,
                                   {},
                                   act,
                                   random.bits(),
                                   random.uniform(),
                                   pick(kCoats, random),
                                   pick(kTeamColors, random),
                                   random.chance(0.35f)});
  };
  for (size_t i = 0; i < kLeads.size(); ++i) {
    const Lead& lead = kLeads[i];
    Mouse& mouse = add(stage().moved(lead.foot).turned(lead.heading).scaled(lead.height), lead.act);
    mouse.phase = 0.1f + 0.58f * i;
    mouse.coat = kCoats[i];
    mouse.colors = kTeamColors[2 * i % 5 % 4];
    mouse.has_cap = i % 3 == 0;
  }

  const size_t rowers = min<size_t>(amounts.characters / 5, kGigCount * kRowersInAGig);
  for (size_t i = 0; i < rowers; ++i) {
    Mouse& mouse = add(thwart(static_cast<int>(i / kGigCount)).scaled(0.9f), Act::kRowing);
    mouse.gig = i % kGigCount;
    mouse.colors = kTeamColors[i % kGigCount];
  }

  const size_t drinkers = min<size_t>(amounts.characters / 5 + 1, kTables.size() * kSeatsAtATable);
  for (size_t i = 0; i < drinkers; ++i) {
    // They leave the side toward the door free.
    const float around = 0.24f + 0.13f * static_cast<float>((2 * i + 2) % kSeatsAtATable);
    const Frame place =
        tavern().moved(kTables[i / kSeatsAtATable]).turned(around - 0.05f).moved({0, 0, 0.98f});
    add(place.turned(0.5f - 0.35f * (around - 0.5f)).scaled(random.uniform(0.9f, 1.12f)),
        i % 4 == 3 ? Act::kCheering : Act::kToasting);
  }

  seats = take_seats(amounts.characters - mice.size(), seed);
  for (const Seat& seat : seats) {
    const Frame place =
        stage().moved(seat.foot()).turned(-seat.side * random.uniform(0.08f, 0.24f));
    const Act act = random.chance(0.3f) ? Act::kWaving : Act::kCheering;
    add(place.scaled(random.uniform(0.78f, 1.08f)), act);
  }
  share_hairs(mice, amounts.hairs);
}

Series bodies_of(const Cast& cast, double time, uint64_t region_size) {
  uint64_t bytes = 0;
  for (const Mouse& mouse : cast.mice) bytes += kBodyBytes[detail_of(mouse)];
  const auto meshes_of = [mice = cast.mice, time](uint32_t number) {
    if (number == mice.size())
      return animate({hash_text("gigs"), detail_of(mice.front()), 1}, time, add_gigs);
    const Mouse& mouse = mice[number];
    return animate({mouse.seed, detail_of(mouse), 1}, time,
                   [&](Model& model, double key) { add_body(model, mouse, key); });
  };
  return {cast.mice.size() + 1, bytes, true, [=](uint32_t number, BlobSink& blobs) {
            return bake_part(meshes_of(number), {}, {}, region_size, blobs);
          }};
}

Series grooms_of(const Cast& cast, double time, uint64_t region_size) {
  struct Patch {
    size_t mouse;
    uint64_t first;
    uint64_t end;
  };
  std::vector<Patch> patches;
  uint64_t bytes = 0;
  for (size_t mouse = 0; mouse < cast.mice.size(); ++mouse) {
    const uint64_t hairs = cast.mice[mouse].hairs;
    const uint64_t count = divide_up(hairs, kMostHairsInAPart);
    for (uint64_t i = 0; i < count; ++i)
      patches.push_back({mouse, hairs * i / count, hairs * (i + 1) / count});
    bytes += hairs * kHairBytes;
  }
  return {patches.size(), bytes, true, [=, mice = cast.mice](uint32_t number, BlobSink& blobs) {
            const auto [mouse, first, end] = patches[number];
            return bake_part(grow_hairs(mice[mouse], first, end, time), {}, {}, region_size, blobs);
          }};
}

}  // namespace ferry::harbor
