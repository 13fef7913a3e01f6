#pragma once

#include <set>

#include "coordinator/common/history.h"
#include "protocol/records.pb.h"

namespace ferry {

bool is_printable(std::string_view name);
// Throws BadInput unless a scene may be given this name.
void check_scene_name(const std::string& name);
// The ARTIST of a name "ARTIST/NAME", or nothing for a plain name.
std::string_view artist_of(std::string_view name);

// The names of a farm's scenes. A name means one scene, and a scene may have any number of names.
class NameTable {
 public:
  static constexpr const char* kPrefix = "names/";

  explicit NameTable(const Election::Entries& entries);

  const std::map<std::string, pb::NameRecord>& all() const { return records_; }
  // Null if no scene has the name.
  const pb::NameRecord* find(const std::string& name) const;
  // Whether a scene was given the name on purpose, and not only by a push for a job.
  bool is_kept(const std::string& name) const {
    return find(name) != nullptr && find(name)->is_kept();
  }
  bool is_named(const std::string& id) const { return names_by_id_.contains(id); }
  std::vector<std::string> of(const std::string& id) const;

  void give(const std::string& name, const pb::NameRecord& record, Election::Writes& writes);
  void erase(const std::string& name, Election::Writes& writes);
  // A scene may have more names than one transaction can erase, so this writes several. Record the
  // scene's removal first, so that the next leader can finish the work.
  void erase_all_of(const std::string& id, History& history);

 private:
  friend class Invariants;

  void remember(const std::string& name, const pb::NameRecord& record);
  void forget(const std::string& name);

  std::map<std::string, pb::NameRecord> records_;
  std::map<std::string, std::set<std::string>> names_by_id_;
};

// A scene that has been removed is nobody's. Any other keeps its name when another artist pushes
// it.
pb::SceneStanding standing_after_push(pb::SceneStanding standing, const std::string& name,
                                      const std::string& artist, bool is_complete);

}  // namespace ferry
