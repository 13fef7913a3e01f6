#pragma once

#include <nlohmann/json.hpp>

#include "fuzz/fuzzer.h"

namespace ferry::fuzz {

// Removes a value from the document, or puts another of its values there.
inline void graft(nlohmann::json& document, Random& random) {
  const auto draw = [&](nlohmann::json* value) {
    while (value->is_structured() && !value->empty() && random.chance(0.85f))
      value = &*std::next(value->begin(), random.below(value->size()));
    return value;
  };
  nlohmann::json scion = *draw(&document);
  nlohmann::json& stock = *draw(&document);
  if (stock.is_structured() && !stock.empty()) {
    stock.erase(std::next(stock.begin(), random.below(stock.size())));
  } else {
    stock = std::move(scion);
  }
}

// A mutator for inputs that may be JSON.
inline void mutate_json(Bytes& input, Random& random) {
  if (random.chance(0.7f)) return mutate_number(input, random);
  nlohmann::json document = nlohmann::json::parse(input, nullptr, false);
  if (document.is_discarded()) return mutate_word(input, random);
  graft(document, random);
  input = copy_of(document.dump());
}

}  // namespace ferry::fuzz
