#pragma once

#include <fmt/format.h>

#include "harbor/modelling/model.h"

// A vessel's frame is amidships, on the waterline.
namespace ferry::harbor {

// Places along it run from -1 at the stern to 1 at the bow.
struct Hull {
  float length;
  float beam;
  float freeboard;  // To the rail, amidships.
  float sheer;      // How much higher the rail is at the bow.
  float bulwark;    // From the deck to the rail.
  float fullness;   // 0 for a fine bow, 1 for a blunt one.
  Look sides;
  Look stripe;
  Look deck;
  Look bottom = {Finish::kSteel, {0.3f, 0.05f, 0.03f}};

  // On the starboard side.
  Vec3f rail(float along) const;
  Vec3f deck_center(float along) const;
};

void add_hull(Model& model, const Frame& frame, const Hull& hull);
// A block with a row of windows all round, under a flat roof. The frame is at its floor's centre.
void add_deckhouse(Model& model, const Frame& frame, Vec3f size, const Look& walls);

// Head and foot each run from one edge of the sail to the other. It bellies out by `belly`.
struct Sail {
  std::array<Vec3f, 2> foot;
  std::array<Vec3f, 2> head;
  Vec3f belly;
};
void add_sail(Model& model, const Frame& frame, const Sail& sail, const Look& cloth);

void add_tall_ship(Model& model, const Frame& frame, bool under_sail, uint64_t seed);
// All but the last are of 11 metres at most.
enum class Craft : uint8_t { kDinghy, kFishingBoat, kSloop, kTallShip };
void add_craft(Model& model, const Frame& frame, Craft craft, bool under_way, uint64_t seed);
// Of 96 metres.
void add_freighter(Model& model, const Frame& frame, uint64_t seed);

// Each vessel is an object of its own, such as "boat 3fa2c1".
inline std::string vessel_name(std::string_view kind, uint64_t seed) {
  return fmt::format("{} {:06x}", kind, seed & 0xffffff);
}

}  // namespace ferry::harbor
