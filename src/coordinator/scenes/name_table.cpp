#include "coordinator/scenes/name_table.h"

#include "base/hash.h"
#include "base/utf8.h"

namespace ferry {

bool is_printable(std::string_view name) { return as_plain_text(name) == name; }

void check_scene_name(const std::string& name) {
  if (name.empty() || name.size() > kMaxNameLength || !is_printable(name))
    throw BadInput("a scene's name must have from 1 to {} printable characters", kMaxNameLength);
  if (BlobId::parse(name.substr(name.rfind('/') + 1)))
    throw BadInput("the name '{}' could be taken for a scene's id; choose another", name);
}

std::string_view artist_of(std::string_view name) {
  const size_t slash = name.find('/');
  return slash == std::string_view::npos ? "" : name.substr(0, slash);
}

NameTable::NameTable(const Election::Entries& entries) {
  for (const auto& [key, value] : entries) {
    if (!key.starts_with(kPrefix)) continue;
    pb::NameRecord record;
    if (record.ParseFromString(value)) remember(key.substr(strlen(kPrefix)), record);
  }
}

const pb::NameRecord* NameTable::find(const std::string& name) const {
  const auto found = records_.find(name);
  return found == records_.end() ? nullptr : &found->second;
}

std::vector<std::string> NameTable::of(const std::string& id) const {
  const auto found = names_by_id_.find(id);
  if (found == names_by_id_.end()) return {};
  return {found->second.begin(), found->second.end()};
}

void NameTable::give(const std::string& name, const pb::NameRecord& record,
                     Election::Writes& writes) {
  forget(name);
  remember(name, record);
  writes[kPrefix + name] = record.SerializeAsString();
}

void NameTable::erase(const std::string& name, Election::Writes& writes) {
  forget(name);
  writes[kPrefix + name] = std::nullopt;
}

void NameTable::erase_all_of(const std::string& id, History& history) {
  for (const std::string& name : of(id)) {
    Election::Writes writes;
    erase(name, writes);
    history.write(std::move(writes));
  }
}

void NameTable::remember(const std::string& name, const pb::NameRecord& record) {
  records_[name] = record;
  names_by_id_[record.scene()].insert(name);
}

void NameTable::forget(const std::string& name) {
  const auto record = records_.extract(name);
  if (!record) return;
  std::set<std::string>& names = names_by_id_[record.mapped().scene()];
  names.erase(name);
  if (names.empty()) names_by_id_.erase(record.mapped().scene());
}

pb::SceneStanding standing_after_push(pb::SceneStanding standing, const std::string& name,
                                      const std::string& artist, bool is_complete) {
  if (standing.removed()) {
    standing.Clear();
    standing.set_name(name);
  }
  const bool is_anothers = artist_of(standing.name()) != artist_of(name);
  if (is_anothers) standing.set_is_shared(true);
  if (is_complete && (!is_anothers || artist.empty())) standing.set_name(name);
  return standing;
}

}  // namespace ferry
