#pragma once

#include <map>

#include "import/pbrt/statement.h"

namespace ferry::pbrt {

// The statements that give names to textures and materials.
//
// pbrt lets a name be used before it is defined. Keeping shapes until then would take memory
// without limit, so the first such use has the whole scene read ahead, for its definitions alone.
class Definitions {
 public:
  enum class Kind { kFloatTexture, kSpectrumTexture, kMaterial };

  Definitions(const Context& context, std::function<void()> read_ahead)
      : context_(context), read_ahead_(std::move(read_ahead)) {}

  // `ordinal` counts the scene's definitions from zero, so that one that is read twice is known.
  void define(uint64_t ordinal, Kind kind, const std::string& name, Statement statement) {
    if (ordinal < statements_.size()) return;
    const Place place = statement.place();
    context_.count_entry(place, name.size() + statement.memory());
    const auto [entry, is_new] = statements_.try_emplace({kind, name}, std::move(statement));
    if (!is_new) {
      place.fail("\"{}\" is already defined, at {}", printable(name), entry->second.place().text());
    }
  }

  // Null if the scene has no such definition anywhere.
  Statement* find(Kind kind, const std::string& name) {
    if (!statements_.contains({kind, name}) && read_ahead_) std::exchange(read_ahead_, nullptr)();
    const auto found = statements_.find({kind, name});
    return found == statements_.end() ? nullptr : &found->second;
  }

 private:
  const Context& context_;
  std::function<void()> read_ahead_;
  std::map<std::pair<Kind, std::string>, Statement> statements_;
};

}  // namespace ferry::pbrt
