#include "shading/shot/item_matching.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "live/shot_file/json_text.h"

namespace ferry {
namespace {

using Json = nlohmann::json;

Json lamp(size_t number) {
  return {{"type", "sphere"}, {"name", "lamp"}, {"center", {number, 3, 0}}, {"radiance", 5}};
}

TEST(ItemMatching, FollowsManyLightsThatHaveAllMovedAndChanged) {
  std::vector<size_t> order(50'000);
  std::iota(order.begin(), order.end(), 0);
  Json before;
  for (const size_t number : order) before.push_back(lamp(number));
  std::ranges::shuffle(order, std::mt19937(1));
  Json after;
  ItemMatches expected(order.size());
  for (const size_t number : std::span(order).subspan(10)) {
    expected[number] = after.size();
    after.push_back(lamp(number));
    after.back()["radiance"] = 6;
  }
  EXPECT_EQ(match_items(before, after), expected);
}

TEST(ItemMatching, KnowsALightWithNoValueOfItsOwnByItsPlace) {
  const Json sun = {{"type", "distant"}};
  Json moved = lamp(77);
  moved["radiance"] = 9;
  EXPECT_EQ(match_items({lamp(0), lamp(1), lamp(2)}, {sun, lamp(0), moved, lamp(2)}),
            (ItemMatches{1, 2, 3}));
  EXPECT_EQ(match_items({lamp(0), lamp(1)}, {sun, lamp(1)}), (ItemMatches{std::nullopt, 1}));
}

TEST(ItemMatching, DoesNotTakeANewLightForOneThatWasDeletedElsewhere) {
  EXPECT_EQ(match_items({lamp(0), lamp(1), lamp(2)}, {lamp(1), lamp(2), lamp(9)}),
            (ItemMatches{std::nullopt, 0, 1}));
  Json dimmed = lamp(0);
  dimmed["radiance"] = 1;
  EXPECT_EQ(match_items({lamp(0), lamp(1), lamp(2)}, {lamp(1), lamp(9), lamp(2), dimmed}),
            (ItemMatches{3, 0, 2}));
}

TEST(ItemMatching, CommentsStayWithTheirLights) {
  std::string text = R"({"lights": [
  {"name": "new", "radiance": 1},
  // The key.
  {"name": "key", "radiance": 2.0},  // Warm.
  {"name": "rim", "radiance": 3}  // Cold.
]})";
  set_json_values(text, R"({"lights": [{"name": "rim", "radiance": 4}, {"name": "fill"},
                                        {"name": "key", "radiance": 2}]})");
  EXPECT_EQ(text, R"({"lights": [
  {"name": "rim", "radiance": 4},  // Cold.
  {"name": "fill"},
  // The key.
  {"name": "key", "radiance": 2.0}  // Warm.
]})");
}

}  // namespace
}  // namespace ferry
