#pragma once

#include <nlohmann/json.hpp>
#include <optional>

namespace ferry {

// A three-way merge of two shot files that both come from `base`. Objects are merged key by key,
// and lists of objects item by item. Where both have changed a value, the `winner` decides. If
// theirs has given a value keys, ours goes to the first of them.
class JsonMerge {
 public:
  enum class Winner { kTheirs, kOurs };

  JsonMerge(const nlohmann::json& base, const nlohmann::json& ours, const nlohmann::json& theirs,
            Winner winner);

  const nlohmann::json& result() const { return result_; }
  // False if one side has won a list or an object of which the two may have changed different
  // parts.
  bool is_complete() const { return is_complete_; }

 private:
  using Json = nlohmann::json;
  using Value = std::optional<Json>;  // Empty if its key is absent.

  Value merge(const Value& base, const Value& ours, const Value& theirs);
  Json merge_objects(const Value& base, const Json& ours, const Json& theirs);
  Json merge_lists(const Json& base, const Json& ours, const Json& theirs);

  const Winner winner_;
  bool is_complete_ = true;
  Json result_;
};

}  // namespace ferry
