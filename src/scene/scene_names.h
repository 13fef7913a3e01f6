#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/name_id.h"
#include "base/sections.h"

namespace ferry {

// The names of a scene's materials, or of its objects. Regions hold only their NameKeys, so this
// list is for people and for wildcards. Every node has it, so it leaves out long names, and all
// names past a limit. Which ones are left out does not depend on the order in which they were
// added.
//
// Of the names that it leaves out it keeps *prints*, by which a path of a group, or a misspelt one,
// is told from an object's. If those are too many it keeps the prints of the shallowest paths,
// since a group is shallower than all that is in it. Scenes up to 0.2.0 have none.
class NameList {
 public:
  static constexpr size_t kMost = 8192;
  static constexpr size_t kLongest = 127;
  static constexpr size_t kMostPrints = 65536;

  NameList() = default;
  explicit NameList(SectionReader& reader);
  void write(SectionWriter& writer) const;

  void add(std::string_view name);
  // Makes a copy from another list's `entries`. It has no prints.
  void add_entry(std::string_view entry);
  void join(const NameList& other);

  const std::set<std::string, std::less<>>& all() const { return names_; }
  // False only if the scene surely has no such name.
  bool may_have(std::string_view name) const;
  // False only if `all` has every name of the scene that starts with the prefix.
  bool may_omit(std::string_view prefix) const;
  std::vector<std::string_view> entries() const;

 private:
  void list(std::string_view name);
  void add_print(std::string_view name);
  bool may_be_left_out(std::string_view name) const;
  bool leaves_any_out() const { return names_.size() == kMost || !long_ends_.empty(); }

  std::set<std::string, std::less<>> names_;
  // The starts of the first and the last of the names that are too long.
  std::set<std::string, std::less<>> long_ends_;
  // In order. They are of every long name, and of all from the last of a full list on.
  std::vector<uint64_t> prints_;
  bool lacks_prints_ = false;
};

struct SceneNames {
  NameList materials;
  NameList objects;
};

// An instance gives its name to all of its prototype, so those of the meshes there only tell one
// from another. They need not be listed, and are not if they start with this.
inline constexpr char kUnlistedName = '\0';
// Those that have this name are told apart by their materials.
inline constexpr std::string_view kNameOfAnyMesh = "/";

// All of a shot's area lights are one object, but for those that lie on one of the scene's.
inline constexpr std::string_view kNameOfShotLights = "lights";
inline constexpr std::string_view kNameOfFog = "fog";
// What a shot adds to its scene, and lights can be linked to.
inline constexpr std::string_view kNamesOfShotObjects[] = {kNameOfShotLights, kNameOfFog};

}  // namespace ferry
