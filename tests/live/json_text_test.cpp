#include "live/shot_file/json_text.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

namespace ferry {
namespace {

using Json = nlohmann::json;

// Writes random documents in which white space and comments stand wherever they may.
class Scribbler {
 public:
  std::string document() { return one_of({"", "\xef\xbb\xbf"}) + blank() + object(3) + blank(); }

 private:
  std::string one_of(const std::vector<std::string>& choices) {
    return choices[random_() % choices.size()];
  }

  std::string blank() {
    if (random_() % 2 == 0) return "";
    const std::string first = one_of({" ", "\n", "\r\n\t", "\r", "\n  ", "// , ] \" /*\n", "//\r\n",
                                      "// }\r", "/* \"a\": [ // */", "/**/", "/*/\n,**/"});
    return first + blank();
  }

  std::string value(int depth) {
    const uint32_t kind = depth > 0 ? random_() % 3 : 0;
    if (kind == 1) return object(depth - 1);
    if (kind == 2) return list(depth - 1);
    return one_of({"1", "-2.5e1", "true", "null", R"("")", R"("\\")", R"("\", // ]")"});
  }

  std::string object(int depth) {
    std::vector<std::string> members;
    for (const char* key : {"a", "", "0", "-", "~/", R"(\")", R"(\u0062)"}) {
      if (random_() % 5 >= 2) continue;
      std::string member = blank();
      member += fmt::format("\"{}\"{}:", key, blank());
      members.push_back(member + padded(depth));
    }
    std::shuffle(members.begin(), members.end(), random_);
    return fmt::format("{{{}{}}}", fmt::join(members, ","), blank());
  }

  std::string list(int depth) {
    std::vector<std::string> items(random_() % 4);
    for (std::string& item : items) item = padded(depth);
    return fmt::format("[{}{}]", fmt::join(items, ","), blank());
  }

  std::string padded(int depth) {
    std::string text = blank();
    text += value(depth);
    return text + blank();
  }

  std::mt19937 random_{1};
};

TEST(JsonText, AnyTextCanBeMadeToMeanAnyOther) {
  Scribbler scribbler;
  for (int round = 0; round < 3000; ++round) {
    const std::string before = scribbler.document();
    const std::string model = scribbler.document();
    SCOPED_TRACE(fmt::format("{}\nis to mean\n{}", before, model));
    std::string text = before;
    set_json_values(text, to_json_text(parse_json_text(before)));
    ASSERT_EQ(text, before);
    set_json_values(text, model);
    ASSERT_EQ(parse_json_text(text), parse_json_text(model)) << text;
  }
}

TEST(JsonText, AnErasedEntrysCommentsStandAboveNoOther) {
  const std::string list = R"([  // All.
  // Practicals.

  // The key.
  /* Warm. */ {"a": 1 /* Within. */},  // After.
  // The fill.
  {"b": 2}  // Last.
])";
  const auto without = [&](const char* path) {
    std::string text = list;
    erase_json_text(text, nlohmann::json::json_pointer(path), "Gone:");
    return text;
  };
  EXPECT_EQ(without("/0"), R"([  // All.
  // Practicals.
  // The fill.
  {"b": 2}  // Last.
  /* Gone: */

  // The key.
  /* Warm. */ /* Within. */  // After.
])");
  EXPECT_EQ(without("/1"), list.substr(0, list.find(",  // After.")) + R"(  // After.
  /* Gone: */
  // The fill.
  // Last.
])");
}

TEST(JsonText, ErasingAnEntryLeavesAllTheOthers) {
  Scribbler scribbler;
  for (int round = 0; round < 3000; ++round) {
    const std::string before = scribbler.document();
    const nlohmann::json whole = parse_json_text(before);
    for (const auto& entry : whole.items()) {
      std::string text = before;
      erase_json_text(text, nlohmann::json::json_pointer() / entry.key(), "Gone:");
      nlohmann::json rest = whole;
      rest.erase(entry.key());
      ASSERT_EQ(parse_json_text(text), rest) << before;
    }
  }
}

}  // namespace
}  // namespace ferry
