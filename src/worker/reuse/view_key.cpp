#include "worker/reuse/view_key.h"

#include <set>

#include "shading/shot/shot_json.h"
#include "worker/reuse/relit_keys.h"

namespace ferry {
namespace {

std::vector<std::string_view> names_in(std::span<const RelitKey> keys) {
  std::vector<std::string_view> names;
  for (const RelitKey& key : keys) names.push_back(key.name);
  return names;
}

// Adds what is left of each item without those keys, unless nothing is, or an earlier item has it.
template <typename Item>
void add_items(const std::vector<Item>& items, std::span<const RelitKey> keys, BlobHasher& hasher) {
  const std::vector<std::string_view> names = names_in(keys);
  std::set<BlobId> seen;
  for (const Item& item : items) {
    const std::string text = to_json_without(item, names);
    if (text != "{}" && seen.insert(BlobId::of(bytes_of(text))).second) hasher.add(bytes_of(text));
  }
}

}  // namespace

ViewKey view_key(std::string_view artist, const BlobId& scene, const Shot& shot) {
  BlobHasher hasher;
  hasher.add(bytes_of(BlobId::of(bytes_of(artist)).hex() + scene.hex()));
  hasher.add(bytes_of(to_json_without(shot, names_in(relit_keys::kOfShot))));
  add_items(shot.lights, relit_keys::kOfLight, hasher);
  add_items(shot.emitters, relit_keys::kOfGains, hasher);
  add_items(shot.groups, relit_keys::kOfGains, hasher);
  return hasher.id();
}

}  // namespace ferry
