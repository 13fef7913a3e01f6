#pragma once

#include <span>
#include <string_view>
#include <type_traits>

#include "base/error.h"
#include "geometry/slab.h"

// The terms in which the keys of a shot are described.
namespace ferry::shot_fields {

// Where a value is, such as lights[3].radius. It is spelled out only for an error.
class Place {
 public:
  // A recorded shot may have been written by a version with other keys.
  explicit Place(std::string_view source, bool is_recorded = false)
      : name_(source), is_recorded_(is_recorded) {}
  bool is_recorded() const { return is_recorded_; }
  Place operator/(std::string_view key) const { return {this, key, 0}; }
  Place operator[](size_t index) const { return {this, {}, index}; }

  template <typename... Args>
  [[noreturn]] void fail(fmt::format_string<Args...> format, Args&&... args) const {
    throw BadInput("{}: {}", text(), fmt::format(format, std::forward<Args>(args)...));
  }

  // Puts this place before the message of any BadInput that `attempt` throws.
  void blame(auto attempt) const {
    try {
      attempt();
    } catch (const BadInput& error) {
      fail("{}", error.what());
    }
  }

 private:
  Place(const Place* parent, std::string_view name, size_t index)
      : parent_(parent), name_(name), index_(index), is_recorded_(parent->is_recorded_) {}

  std::string text() const {
    if (!parent_) return std::string(name_);
    if (name_.empty()) return fmt::format("{}[{}]", parent_->text(), index_);
    return fmt::format("{}{}{}", parent_->text(), parent_->parent_ ? "." : ": ", name_);
  }

  const Place* parent_ = nullptr;
  std::string_view name_;
  size_t index_ = 0;
  bool is_recorded_ = false;
};

// What a key must be. The range, ends included, applies to every number under the key.
struct Rule {
  double least = -kLargest;
  double most = kLargest;
  bool required = false;
  bool may_be_wide = false;  // A colour may have a negative channel, if ACEScg has that colour.

  static constexpr double kLargest = 1e12;
  static_assert(static_cast<float>(kLargest) == kMaxCoordinate);
};

constexpr Rule required(Rule rule = {}) { return {rule.least, rule.most, true, rule.may_be_wide}; }

inline constexpr Rule kLength{1e-12};
inline constexpr Rule kBrightness{.least = 0, .most = 1e24, .may_be_wide = true};
inline constexpr Rule kShare{0, 1};

// The names of an enumeration's values, or of a variant's alternatives, in order.
using Names = std::span<const std::string_view>;

template <typename T, typename Record>
concept Is = std::is_same_v<std::remove_const_t<T>, Record>;

// Each `describe` calls field(key, value, rule) for every key of a record, const or not.

// For a key that a shot's exact text leaves out while it is `off`.
template <typename Value>
void unless_off(auto& field, std::string_view key, Value& value, Rule rule,
                const std::remove_const_t<Value>& off = {}) {
  if constexpr (requires { field.says_what_is_off(); }) {
    if (!field.says_what_is_off() && value == off) return;
  }
  field(key, value, rule);
}

}  // namespace ferry::shot_fields
