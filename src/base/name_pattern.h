#pragma once

#include <string>
#include <vector>

namespace ferry {

// A name with wildcards. `*` stands for any run of characters, slashes included, and `?` for any
// one. A backslash makes the character after it plain.
class NamePattern {
 public:
  explicit NamePattern(std::string_view text);
  // The text of the pattern that matches this name alone.
  static std::string escaped(std::string_view name);

  bool matches(std::string_view name) const;
  // The pattern of all that lies under the paths that this one matches. A pattern that matches no
  // name itself stands for that.
  NamePattern under() const;
  // Whether it matches the name, or a path above it.
  bool covers(std::string_view name) const { return matches(name) || under().matches(name); }
  bool matches_everything() const { return symbols_ == std::vector<int>{kAnyRun}; }
  bool has_wildcards() const { return prefix_.size() < symbols_.size(); }
  // All that comes before the first wildcard.
  const std::string& prefix() const { return prefix_; }

 private:
  static constexpr int kAnyRun = -1;
  static constexpr int kAnyOne = -2;

  std::vector<int> symbols_;  // Bytes, and those two.
  std::string prefix_;
};

}  // namespace ferry
