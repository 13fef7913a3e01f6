#pragma once

#include <nlohmann/json.hpp>
#include <optional>

namespace ferry {

// A three-way merge of two JSON documents that both come from `base`. Objects are merged key by
// key, and a list is one value. Where both have changed a value, theirs wins.
class JsonMerge {
 public:
  JsonMerge(const nlohmann::json& base, const nlohmann::json& ours, const nlohmann::json& theirs);

  const nlohmann::json& result() const { return result_; }
  // False if theirs has won a list or an object of which the two may have changed different parts.
  bool is_complete() const { return is_complete_; }

 private:
  using Value = std::optional<nlohmann::json>;  // Empty if its key is absent.

  Value merge(const Value& base, const Value& ours, const Value& theirs);

  bool is_complete_ = true;
  nlohmann::json result_;
};

}  // namespace ferry
