#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

namespace ferry {

// Counts the distinct places of which something was said, and keeps the first few of what was said
// and where, within a fixed memory. Neither depends on the order of the calls, nor on repeats, so
// every reading of a file gives the same tally.
class PlaceTally {
 public:
  static constexpr size_t kMostCounted = 1'000'000;
  static constexpr size_t kMostTexts = 12;
  static constexpr size_t kMostPlaces = 8;  // For each text.

  void add(const std::string& place, const std::string& text);

  bool empty() const { return hashes_.empty(); }
  // It stops at kMostCounted.
  size_t count() const;
  // Each is "PLACE, PLACE: TEXT". If places were left out, a last line says how many.
  std::vector<std::string> lines() const;

 private:
  // Puts line 9 before line 10.
  struct NaturalOrder {
    bool operator()(const std::string& a, const std::string& b) const;
  };
  using Places = std::set<std::string, NaturalOrder>;

  std::vector<uint64_t> hashes_;  // Of the places. Repeats are dropped whenever it is full.
  bool is_saturated_ = false;
  std::map<std::string, Places, NaturalOrder> places_of_text_;
};

}  // namespace ferry
